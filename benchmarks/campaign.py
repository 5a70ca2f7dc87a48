"""Runs a list of benchmark commands into a CSV file, and continues where it last stopped."""
import argparse
import collections
import csv
import dataclasses
import json
import os
import pathlib
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence

Row = dict[str, str]

UNFINISHED = 3


@dataclasses.dataclass
class Run:
    """A command that prints each row as a line of JSON, and the columns that name the run."""

    key: dict[str, object]
    command: list[str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    default_bin = pathlib.Path(__file__).parent.parent / "build" / "bin"
    parser.add_argument("--bin", type=pathlib.Path, default=default_bin, help="Landfall's programs")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each cell (default: 3)")
    parser.add_argument("--timeout", type=float, default=300, help="seconds a run (default: 300)")
    parser.add_argument("--seconds", type=float, default=float("inf"),
                        help=f"start no run after this long, and exit with {UNFINISHED}")


def layout(text: str) -> tuple[int, int]:
    """Parses NODESxRANKS_PER_NODE."""
    nodes, ranks_per_node = text.split("x")
    return int(nodes), int(ranks_per_node)


def read(path: pathlib.Path) -> list[Row]:
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def grouped(rows: Iterable[Row], *columns: str) -> dict[tuple[str, ...], list[Row]]:
    groups = collections.defaultdict(list)
    for row in rows:
        groups[tuple(row[column] for column in columns)].append(row)
    return dict(groups)


def execute(command: list[str], timeout: float) -> list[dict[str, object]]:
    """Returns the command's figures, each with a status. A run that fails is a result too."""
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True, start_new_session=True) as process:
        try:
            output, errors = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            return [{"status": f"unfinished in {timeout:g} s"}]
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
    results = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    if results and process.returncode == 0:
        return [figures | {"status": "ok"} for figures in results]
    print(errors[-2000:], file=sys.stderr)
    return [figures | {"status": f"failed with {process.returncode}"}
            for figures in results or [{}]]


def complete(runs: Sequence[Run], figures: Sequence[str], path: pathlib.Path,
             arguments: argparse.Namespace) -> bool:
    """Makes the runs that the file lacks, in order. Returns whether none is left."""
    keys = list(runs[0].key)
    done = grouped(read(path), *keys)
    left = [run for run in runs if tuple(map(str, run.key.values())) not in done]
    start = time.monotonic()
    with path.open("a", buffering=1) as file:
        writer = csv.DictWriter(file, [*keys, *figures, "status"], extrasaction="ignore",
                                lineterminator="\n")
        if file.tell() == 0:
            writer.writeheader()
        for count, run in enumerate(left):
            if time.monotonic() - start > arguments.seconds:
                print(f"{len(left) - count} runs are left: start this again to continue")
                return False
            for result in execute(run.command, arguments.timeout):
                writer.writerow(result | run.key)
                print(*run.key.values(), "->", result.get("p50_ms", "no"), "ms,", result["status"],
                      flush=True)
    return True
