#!/usr/bin/python3
"""Draws the all-to-all against block size and rank count. Needs python3-matplotlib."""
import pathlib
import statistics

from matplotlib.axes import Axes  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

import campaign
from campaign import Row

HERE = pathlib.Path(__file__).parent
STYLES = {"landfall": ("Landfall", "#0072b2"), "offload-off": ("Landfall, offload off", "#56b4e9"),
          "mpi": ("Best MPI", "#d55e00"), "ceiling": ("Bare UDP, between nodes only", "#777777")}


def ranks_of(row: Row) -> int:
    nodes, per_node = campaign.layout(row["layout"])
    return nodes * per_node


def draw(axes: Axes, rows: list[Row], across: str) -> None:
    """Each point is the whole job's rate, from the median of the runs' p50."""
    rates: dict[str, dict[int, float]] = {name: {} for name in STYLES}
    for (variant, _, block), runs in campaign.grouped(rows, "variant", "layout", "block").items():
        line = rates.get("mpi" if variant.startswith(("openmpi", "mpich")) else variant)
        if line is None or "mtu" in variant:
            continue
        ranks = ranks_of(runs[0])
        milliseconds = statistics.median(float(run["p50_ms"]) for run in runs)
        x = ranks if across == "ranks" else int(block) // 1024
        line[x] = max(line.get(x, 0), ranks * ranks * int(block) / milliseconds / 1e6)
    for name, (label, colour) in STYLES.items():
        axes.plot(*zip(*sorted(rates[name].items())), "o-", label=label, color=colour)
    axes.set_xscale("log", base=2)
    ticks = sorted(rates["landfall"])
    axes.set_xticks(ticks, [str(tick) for tick in ticks])
    axes.set(xlabel=across, ylabel="GB/s", ylim=(0, None))


def main() -> None:
    rows = campaign.read(HERE / "alltoall" / "results.csv")
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    by_block, by_ranks = figure.subplots(1, 2)
    draw(by_block, [row for row in rows if row["layout"] == "4x8"], "KiB a block")
    draw(by_ranks, [row for row in rows if row["block"] == "8192" and row["layout"] != "8x4"],
         "ranks")
    by_block.set_title("4 nodes of 8 ranks")
    by_ranks.set_title("8 KiB blocks")
    by_block.legend(loc="lower right")
    figure.savefig(HERE.parent / "docs" / "performance.png", dpi=90)


if __name__ == "__main__":
    main()
