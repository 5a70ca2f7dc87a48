"""Many trials side by side, each in a process of its own."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from driver import cards, fatal, halos, harmless, lanes, midway, overlapping, restarts, slow_port

SCENARIOS = fatal.SCENARIOS | harmless.SCENARIOS | midway.SCENARIOS | overlapping.SCENARIOS
SCENARIOS |= restarts.SCENARIOS | lanes.SCENARIOS | slow_port.SCENARIOS | overlapping.MUTE_THEN_CUT
SCENARIOS |= midway.LENDING | cards.SCENARIOS | midway.STREAMING | halos.SCENARIOS
# CTest and a campaign leave out those that need 64 nodes or idle cores, unless they are named.
ALL = SCENARIOS | slow_port.ON_64_NODES | overlapping.ON_IDLE_CORES
# Run again at full size. Their seeds pick three different nodes in turn.
AT_SCALE = [
    "kill_rank",
    "kill_node",
    "stop_rank",
    "stop_node",
    "kill_engine",
    "stop_engine",
    "abort",
    "cut_node",
    "cut_link",
    "wake_node_while_settling",
    "two_faults",
    "pause_node_2s",
    "overlap_three",
]

Result = dict[str, Any]


def schedule(rounds: int, seed: int, names: list[str]) -> list[tuple[str, int]]:
    """The harmless scenarios take longer and vary less, so they run in every fourth round."""
    return [
        (name, 300 * index + number)
        for number in range(seed, seed + rounds)
        for index, name in enumerate(ALL)
        if name in (names or SCENARIOS)
        if names or name not in harmless.SCENARIOS or number % 4 == 1
    ]


def run_one(name: str, seed: int, options: list[str]) -> Result:
    arguments = ["run", name, "--seed", str(seed), *options]
    command = [sys.executable, sys.argv[0], *arguments, "--json"]
    child = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    crash = {"scenario": name, "violations": ["test: the driver crashed"], "report": "FAILED"}
    result: Result = json.loads(child.stdout) if child.stdout else crash
    print(result["report"], flush=True)
    if result["violations"]:
        print(f"  again: {sys.argv[0]} {' '.join(arguments)}", flush=True)
    return result


def run_all(trials: list[tuple[str, int]], jobs: int, options: list[str]) -> list[Result]:
    with ThreadPoolExecutor(jobs) as pool:
        return list(pool.map(lambda trial: run_one(trial[0], trial[1], options), trials))


def report(results: list[Result]) -> bool:
    """Prints the totals, and returns whether all promises held."""
    # A leaver has a deadline of its own.
    summaries = [r["summary"] for r in results if r.get("summary") and r["scenario"] != "leave"]
    for label, group in (
        ("under 1,024 ranks", [each for each in summaries if each["ranks"] < 1024]),
        ("1,024 ranks or more", [each for each in summaries if each["ranks"] >= 1024]),
    ):
        delays = [each["slowest_error"] for each in group if each["slowest_error"] is not None]
        if group:
            print(
                f"{label}: {len(group)} runs, {len(delays)} ended by their fault, "
                f"{sum(each['calls'] for each in group):,} calls, "
                f"{sum(each['compared_bytes'] for each in group) / 2**30:.0f} GiB compared, "
                f"slowest error {max(delays, default=0):.2f} s, "
                f"{sum(1 for each in group if each['split_steps'])} with a split verdict"
            )
    failed = [result["scenario"] for result in results if result["violations"]]
    skipped = sum(1 for result in results if result.get("skipped"))
    print(f"{len(results)} runs, {skipped} skipped, {len(failed)} with violations", *failed)
    return not failed


def append_results(path: Path, results: list[Result]) -> list[Result]:
    """Returns all results in the file."""
    with open(path, "a") as file:
        file.writelines(json.dumps(result) + "\n" for result in results)
    return [json.loads(line) for line in path.read_text().splitlines()]
