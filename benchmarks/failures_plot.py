#!/usr/bin/python3
"""Draws what failures_measure.py found, and prints it as tables. Needs python3-matplotlib."""
import argparse
import dataclasses
import pathlib
import statistics
from collections.abc import Callable

from matplotlib import ticker  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

import campaign
from campaign import Row
from failures_measure import DATA

PICTURE = pathlib.Path(__file__).parent.parent / "docs" / "failures-at-scale.png"

# Naive variants are warm, and Landfall's are cool.
COLOURS = {"unfenced": "#777777", "target-fence": "#0072b2", "put-signal": "#009e73",
           "global-fence": "#d55e00", "global-fence/16": "#e69f00", "global-fence/64": "#cc79a7",
           "global-fence/1024": "#8c510a",
           "counter-barrier": "#d55e00", "tree-barrier": "#0072b2",
           "leave-early": "#d55e00", "alltoall": "#0072b2"}


@dataclasses.dataclass
class Panel:
    experiment: str
    title: str
    across: str
    value: Callable[[Row], float]
    scale: str = "linear"
    only: str = ""


def bandwidth(row: Row) -> float:
    return int(row["bytes_per_step"]) / float(row["p50_ms"]) / 1e6


PANELS = [
    Panel("fence", "Fences: GB/s", "ranks", bandwidth),
    Panel("fence-congested", "Fences, congested: GB/s", "ranks", bandwidth),
    Panel("early", "Leaving early, congested: wrong blocks a step", "ranks",
          lambda row: int(row["wrong_on_return"]) / int(row["steps"])),
    Panel("counter", "Barrier: ms", "nodes", lambda row: float(row["p50_ms"]), "log"),
    Panel("counter", "Barrier: datagrams from the busiest node", "nodes",
          lambda row: float(row["busiest_datagrams"]), "log"),
    Panel("counter", "Barrier: tree messages at the busiest node", "nodes",
          lambda row: float(row["max_control_messages"]), only="tree-barrier"),
]
DELAYED = Panel("fence-delayed", "Fences, a core for each rank, 1 ms delay: ms", "nodes",
                lambda row: float(row["p50_ms"]))

Series = dict[int, list[float]]


def series_by_variant(panel: Panel, rows: list[Row]) -> dict[str, Series]:
    chosen = [row for row in rows
              if row["experiment"] == panel.experiment and panel.only in ("", row["operation"])]
    variants: dict[str, Series] = {}
    for (variant, size), group in campaign.grouped(chosen, "operation", panel.across).items():
        variants.setdefault(variant, {})[int(size)] = [panel.value(row) for row in group]
    return variants


def draw(figure: Figure, place: int, panel: Panel, variants: dict[str, Series]) -> None:
    axes = figure.add_subplot(2, 3, place, title=panel.title, xlabel=panel.across,
                              xscale="log", yscale=panel.scale)
    for variant, series in variants.items():
        sizes = sorted(series)
        axes.plot(sizes, [statistics.median(series[size]) for size in sizes], "o-", label=variant,
                  color=COLOURS[variant])
        axes.fill_between(sizes, [min(series[size]) for size in sizes],
                          [max(series[size]) for size in sizes], color=COLOURS[variant], alpha=0.15)
        axes.set_xticks(sizes, sizes)
    if panel.scale == "linear":
        top = axes.get_ylim()[1]
        axes.set_ylim(-0.03 * top, 1.25 * top)  # Room for the legend.
    axes.xaxis.set_minor_locator(ticker.NullLocator())
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", ncols=2, fontsize="small")


def describe(values: list[float]) -> str:
    low, median, high = (f"{float(f'{value:.3g}'):,g}"
                         for value in (min(values), statistics.median(values), max(values)))
    return median if low == high else f"{median} ({low}-{high})"


def print_table(panel: Panel, variants: dict[str, Series]) -> None:
    print(f"\n{panel.title}\n")
    print(f"| {panel.across.capitalize()} |", " | ".join(f"`{name}`" for name in variants), "|")
    print("|---" * (len(variants) + 1) + "|")
    for size in sorted({size for series in variants.values() for size in series}):
        cells = [describe(series[size]) if size in series else "" for series in variants.values()]
        print(f"| {size:,} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv", type=pathlib.Path, nargs="?", default=DATA)
    parser.add_argument("picture", type=pathlib.Path, nargs="?", default=PICTURE)
    arguments = parser.parse_args()
    rows = campaign.read(arguments.csv)
    good = [row for row in rows if row["status"] == "ok"]
    print(f"{len(rows)} runs, of which {len(rows) - len(good)} failed and are left out")
    figure = Figure(figsize=(14, 8), layout="constrained")
    for place, panel in enumerate(PANELS, 1):
        variants = series_by_variant(panel, good)
        print_table(panel, variants)
        draw(figure, place, panel, variants)
    print_table(DELAYED, series_by_variant(DELAYED, good))
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
