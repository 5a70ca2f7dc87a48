#!/usr/bin/env python3
"""Measures the three failures at scale into a CSV file. failures_plot.py draws it."""
import argparse
import itertools
import pathlib
import sys
from collections.abc import Iterator

import campaign
from campaign import Run

DATA = pathlib.Path(__file__).parent / "failures" / "results.csv"
LAYOUTS = [(4, 16), (8, 16), (16, 16), (32, 16), (64, 16)]
MORE_NODES = [(4, 4), (8, 4), (16, 4), (32, 4), (64, 4), (128, 4), (256, 4)]
CORE_EACH = [(4, 8), (8, 4)]

# For each experiment: its layouts, its network profile and its variants, which share a job.
EXPERIMENTS = {
    "fence": (LAYOUTS, "jitter", ["unfenced", "target-fence", "put-signal", "global-fence",
                                  "global-fence/16", "global-fence/64", "global-fence/1024"]),
    "fence-congested": (LAYOUTS, "congested", ["unfenced", "target-fence", "global-fence/16"]),
    "fence-delayed": (CORE_EACH, "delay=1ms", ["unfenced", "target-fence", "global-fence",
                                               "global-fence/16"]),
    "counter": (MORE_NODES, "jitter", ["counter-barrier", "tree-barrier"]),
    "early": (LAYOUTS, "congested", ["leave-early", "alltoall"]),
}
FIGURES = ["operation", "round", "ranks", "steps", "bytes_per_step", "p50_ms", "max_ms",
           "wrong_blocks", "wrong_on_return", "busiest_datagrams", "max_control_messages"]


def runs(arguments: argparse.Namespace) -> Iterator[Run]:
    for repeat, experiment in itertools.product(range(arguments.repeats), arguments.experiments):
        layouts, network, variants = EXPERIMENTS[experiment]
        for nodes, per_node in arguments.layouts or layouts:
            ranks = nodes * per_node
            steps = 20 if experiment == "counter" else max(1, min(9, 2**17 // ranks**2))
            launch = (f"run --nodes {nodes} --ranks-per-node {per_node} --network {network}"
                      f" --seed {repeat + 1} --heap {16 * ranks + 1024}KiB --")
            loop = f"--block 8KiB --steps {steps} --rounds {arguments.rounds} --warmup 1"
            yield Run({"experiment": experiment, "nodes": nodes, "ranks_per_node": per_node,
                       "repeat": repeat + 1},
                      [str(arguments.bin / "landfall"), *launch.split(),
                       str(arguments.bin / "failures-at-scale"), *variants, *loop.split()])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv", type=pathlib.Path, nargs="?", default=DATA,
                        help="runs that it already holds are skipped")
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--layouts", nargs="+", type=campaign.layout, metavar="NODESxRANKS",
                        help="instead of each experiment's own, which reach 1,024 ranks")
    parser.add_argument("--rounds", type=int, default=3, help="turns of each variant in a job")
    campaign.add_arguments(parser)
    arguments = parser.parse_args()
    finished = campaign.complete(list(runs(arguments)), FIGURES, arguments.csv, arguments)
    return 0 if finished else campaign.UNFINISHED


if __name__ == "__main__":
    sys.exit(main())
