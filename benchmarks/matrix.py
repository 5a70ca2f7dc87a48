#!/usr/bin/env python3
"""Times collectives on Landfall and on MPI in turn, into a CSV file, and prints a table of it."""
import argparse
import itertools
import pathlib
import shlex
import statistics
import sys
from collections.abc import Iterator

import campaign
from campaign import Row, Run

OPERATIONS = [
    "alltoall", "alltoallv", "alltoallv --skew", "alltoallv --density 0.1", "allgather",
    "allgatherv", "allgatherv --skew", "scatter", "scatterv", "scatterv --skew", "gather",
    "gatherv", "gatherv --skew", "broadcast", "allreduce", "barrier", "put",
]
OURS = "landfall"
THEN_BARRIER = " + barrier"
MPIRUN_NODES = pathlib.Path(__file__).resolve().with_name("mpirun-nodes")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv", type=pathlib.Path, help="runs that it already holds are skipped")
    parser.add_argument("--peer", nargs=2, action="append", default=[], metavar=("NAME", "COMMAND"),
                        help="how to start mpi-bench, with {nodes}, {ranks_per_node} and {ranks}"
                             " (default: Open MPI, on emulated nodes)")
    parser.add_argument("--layouts", nargs="+", type=campaign.layout, default=[(4, 8), (16, 16)],
                        metavar="NODESxRANKS", help="default: 4x8 16x16")
    parser.add_argument("--blocks", nargs="+", type=int, default=[8192, 65536], metavar="BYTES",
                        help="default: 8192 65536")
    parser.add_argument("--operations", nargs="+", default=OPERATIONS, metavar="OP",
                        help="each with its options, such as 'alltoallv --skew' (default: all)")
    parser.add_argument("--sizes-seed", type=int, default=1,
                        help="draws the uneven sizes; each repeat adds one")
    campaign.add_arguments(parser)
    arguments = parser.parse_args()
    mpirun, bench = (shlex.quote(str(path)) for path in (MPIRUN_NODES, arguments.bin / "mpi-bench"))
    if not arguments.peer:
        arguments.peer = [("Open MPI", f"{mpirun} {{nodes}} {{ranks_per_node}} {bench}")]
    return arguments


def steps_for(operation: str, ranks: int, block: int) -> int:
    """As many as move about 4 GiB, from 5 to 200."""
    all_pairs = operation.startswith(("alltoall", "allgather", "put"))
    return max(5, min(200, (4 << 30) // max(1, block * ranks * (ranks if all_pairs else 1))))


def runs(arguments: argparse.Namespace) -> Iterator[Run]:
    ours = shlex.quote(str(arguments.bin / "landfall"))
    launchers = [(OURS, ours + " bench --nodes {nodes} --ranks-per-node {ranks_per_node}"),
                 *arguments.peer,
                 *((name + THEN_BARRIER, command + " --then-barrier")
                   for name, command in arguments.peer)]
    for repeat, (nodes, per_node), operation in itertools.product(
            range(arguments.repeats), arguments.layouts, arguments.operations):
        for block in [0] if operation == "barrier" else arguments.blocks:
            ranks = nodes * per_node
            seed = arguments.sizes_seed + repeat
            options = (f" {operation} --block {block} --sizes-seed {seed} --json --warmup 3"
                       f" --steps {steps_for(operation, ranks, block)}")
            for library, launcher in launchers:
                command = launcher.format(nodes=nodes, ranks_per_node=per_node, ranks=ranks)
                yield Run({"layout": f"{nodes}x{per_node}", "operation": operation, "block": block,
                           "sizes_seed": seed, "library": library}, shlex.split(command + options))


def times(rows: list[Row], library: str) -> list[float]:
    return [float(row.get("mean_ms") or row["p50_ms"]) for row in rows
            if row["library"] == library and row["status"] == "ok"]


def describe(rows: list[Row], library: str) -> str:
    good = times(rows, library)
    parts = sorted({row["status"] for row in rows if row["library"] == library} - {"ok"})
    if good:
        low, median, high = (f"{float(f'{value:.3g}'):g}"
                             for value in (min(good), statistics.median(good), max(good)))
        parts.insert(0, f"{median} ({low}-{high})" if len(good) > 1 else median)
    return "; ".join(parts)


def ratio(rows: list[Row], peers: list[str]) -> str:
    """The best of the peers' medians over Landfall's."""
    medians = [statistics.median(times(rows, peer)) for peer in peers if times(rows, peer)]
    ours = times(rows, OURS)
    return f"{min(medians) / statistics.median(ours):.2f}" if ours and medians else ""


def print_table(rows: list[Row]) -> None:
    """Each cell is the median and range of the runs' p50 in ms, or with --late of their mean."""
    libraries = list(dict.fromkeys(row["library"] for row in rows))
    guarded = [name for name in libraries if name.endswith(THEN_BARRIER)]
    bare = [name for name in libraries if name not in (OURS, *guarded)]
    print("| Layout | Operation | Block |", " | ".join(libraries),
          "| Best peer + barrier / Landfall | Best bare peer / Landfall |")
    print("|---" * (len(libraries) + 5) + "|")
    for cell, group in campaign.grouped(rows, "layout", "operation", "block").items():
        figures = [describe(group, name) for name in libraries]
        print("|", " | ".join([*cell, *figures, ratio(group, guarded), ratio(group, bare)]), "|")


def main() -> int:
    arguments = parse_arguments()
    figures = ["steps", "p50_ms", "p99_ms", "max_ms", "mean_ms", "wrong_blocks"]
    if not campaign.complete(list(runs(arguments)), figures, arguments.csv, arguments):
        return campaign.UNFINISHED
    rows = campaign.read(arguments.csv)
    print_table(rows)
    return 0 if any(times(rows, name) for name, _ in arguments.peer) else 1


if __name__ == "__main__":
    sys.exit(main())
