#!/usr/bin/python3
"""Draws ratios.csv, the ratios of docs/performance.md, for the README. Needs python3-matplotlib."""
import csv
import pathlib

from matplotlib import ticker  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

DATA = pathlib.Path(__file__).with_name("ratios.csv")
PICTURE = pathlib.Path(__file__).parent.parent / "docs" / "ratios.png"
STYLES = {"library": ("The library's memory", "#0072b2", "o"),
          "ordinary": ("Ordinary memory", "#d55e00", "s")}


def main() -> None:
    rows = list(csv.DictReader(DATA.read_text().splitlines()))
    cases = list(dict.fromkeys(row["case"] for row in rows))
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.add_subplot(xscale="log", xlim=(0.4, 2.5), ylim=(len(cases) - 0.5, -1.5),
                              title="The all-to-all of 0.5.0 beside tuned MPI, on 32 cores",
                              xlabel="MPI's time over Landfall's: median and range of three rounds",
                              ylabel="Nodes × ranks, and bytes a pair")
    for offset, (memory, (label, colour, marker)) in zip((-0.12, 0.12), STYLES.items()):
        chosen = [row for row in rows if row["memory"] == memory]
        places = [cases.index(row["case"]) + offset for row in chosen]
        low, median, high = ([float(row[key]) for row in chosen]
                             for key in ("low", "median", "high"))
        axes.hlines(places, low, high, colour)
        axes.plot(median, places, marker, color=colour, label=label)
    axes.axvline(1, color="black", linewidth=1)
    axes.text(0.98, -0.7, "← MPI is faster", ha="right")
    axes.text(1.02, -0.7, "Landfall is faster →")
    axes.set_yticks(range(len(cases)), cases)
    ticks = [0.5, 0.7, 1, 1.4, 2]
    axes.set_xticks(ticks, ticks)
    axes.xaxis.set_minor_locator(ticker.NullLocator())
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(PICTURE, dpi=90)


if __name__ == "__main__":
    main()
