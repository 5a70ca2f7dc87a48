#!/usr/bin/env python3
"""Prints where the time of a repeated step goes, from each machine's timeline and load.

Each folder is one machine's. It has NAME.json from `landfall bench --timeline`, and NAME.load from
machine_load.py. A barrier precedes each step, so times count from the machine's own first rank.
"""

import argparse
import json
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from math import ceil, inf
from pathlib import Path
from statistics import mean, median

PHASES = ["ready", "transfer", "commit"]
MARKS = {"ready": "All have entered", "bulk": "95% of the bytes have come",
         "transfer": "Blocks have landed", "commit": "Committed"}
CORE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


@dataclass
class Step:
    """One step on one machine, in seconds of its clock."""

    start: float
    ends: dict[str, float]  # Of each phase, on its last rank.

    def until(self, phase: str) -> float:
        return self.ends[phase] - self.start


class Machine:
    def __init__(self, folder: Path, name: str, operation: str, warmup: int) -> None:
        self.name = folder.name
        # The benchmark's last step is not timed.
        self.steps = read_steps(folder / f"{name}.json", operation)[warmup:-1]
        lines = (folder / f"{name}.load").read_text().splitlines()
        self.samples: list[dict[str, float]] = [json.loads(line) for line in lines]
        self.times = [sample["time"] for sample in self.samples]
        # All wait for the slowest machine's blocks, so only this mark shows how far behind it is.
        received = [sample["rx_bytes"] for sample in self.samples]
        for step in self.steps:
            before, after = (self.counts_at(at) for at in (step.start, step.ends["commit"]))
            bulk = 0.05 * before["rx_bytes"] + 0.95 * after["rx_bytes"]
            step.ends["bulk"] = self.times[bisect(received, bulk, hi=len(received) - 1)]

    def counts_at(self, time: float) -> dict[str, float]:
        index = min(max(bisect(self.times, time), 1), len(self.times) - 1)
        before, after = self.samples[index - 1], self.samples[index]
        part = (time - before["time"]) / (after["time"] - before["time"])
        return {name: value + part * (after[name] - value) for name, value in before.items()}

    def used(self, spans: Iterable[tuple[float, float]]) -> defaultdict[str, float]:
        total: defaultdict[str, float] = defaultdict(float)
        for begin, end in spans:
            before = self.counts_at(begin)
            for name, value in self.counts_at(max(begin, end)).items():
                total[name] += value - before[name]
        total["cores"] = sum(total[state] for state in CORE_STATES)
        total["busy"] = total["cores"] - total["idle"] - total["iowait"] - total["steal"]
        return total


def read_steps(timeline: Path, operation: str) -> list[Step]:
    steps: dict[int, Step] = {}
    for event in json.loads(timeline.read_text() + "]"):
        name, _, phase = event["name"].rpartition(" ")
        if event["ph"] != "X" or name != operation:
            continue
        step = steps.setdefault(event["args"]["step"], Step(inf, dict.fromkeys(PHASES, 0.0)))
        step.start = min(step.start, event["ts"] / 1e6)
        # A phase of no length has no event.
        for later in PHASES[PHASES.index(phase):]:
            step.ends[later] = max(step.ends[later], (event["ts"] + event["dur"]) / 1e6)
    return [steps[number] for number in sorted(steps)]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[ceil(share * len(ordered)) - 1]


def reached(machines: list[Machine], phase: str, share: float) -> list[float]:
    """For each step, when that share of the machines had finished the phase."""
    steps = zip(*(machine.steps for machine in machines))
    return [quantile((each.until(phase) for each in step), share) for step in steps]


def print_phases(machines: list[Machine]) -> None:
    lengths = reached(machines, "commit", 1)
    print(f"{len(lengths)} steps on {len(machines)} machines: p50 {1e3 * median(lengths):.0f} ms, "
          f"p99 {1e3 * quantile(lengths, 0.99):.0f} ms\n")
    print("| ms, in the median step | Half | 90% | Last |\n|---|--:|--:|--:|")
    for phase, title in MARKS.items():
        times = (median(reached(machines, phase, share)) for share in (0.5, 0.9, 1))
        print(f"| {title} |", " | ".join(f"{1e3 * time:.0f}" for time in times), "|")


def print_cores(machines: list[Machine]) -> None:
    marks = reached(machines, "transfer", 0.9)
    shares = defaultdict(list)
    for machine in machines:
        ends = [(step, step.start + mark) for step, mark in zip(machine.steps, marks)]
        whole = machine.used((step.start, end) for step, end in ends)
        landing = machine.used((step.start, min(end, step.ends["transfer"])) for step, end in ends)
        for title, seconds in {
            "Ranks": whole["ranks"],
            "Lanes and engine": whole["engine"],
            "Other work: interrupts, tunnels": whole["busy"] - whole["ranks"] - whole["engine"],
            "Taken by the host": whole["steal"],
            "Waiting for the disk": whole["iowait"],
            "Idle, waiting for its own blocks": landing["idle"],
            "Idle, waiting for other machines' blocks": whole["idle"] - landing["idle"],
        }.items():
            shares[title].append(seconds / whole["cores"])
    print("\n| Until 90% have their blocks | Share of all cores |\n|---|--:|")
    for title, values in shares.items():
        print(f"| {title} | {mean(values):.0%} |")


def print_last(machines: list[Machine]) -> None:
    landed = zip(*([step.until("transfer") for step in each.steps] for each in machines))
    last = Counter(machines[times.index(max(times))] for times in landed)
    by_speed = sorted(machines, key=lambda each: median(s.until("transfer") for s in each.steps))
    print("\n| Machine | Last in | Blocks landed, ms | MB in, out | Busy | Taken by the host "
          "| CPU s/GB: lanes, other |\n|---|--:|--:|--:|--:|--:|--:|")
    shown = [(machine.name, machine) for machine, _ in last.most_common(4)]
    shown += [("Median", by_speed[len(machines) // 2]), ("First", by_speed[0])]
    for title, machine in shown:
        used = machine.used((step.start, step.ends["transfer"]) for step in machine.steps)
        whole = machine.used((step.start, step.ends["commit"]) for step in machine.steps)
        steps, gigabytes = len(machine.steps), whole["rx_bytes"] / 1e9
        other = whole["busy"] - whole["engine"] - whole["ranks"]
        print(f"| {title} | {last[machine]} "
              f"| {1e3 * median(step.until('transfer') for step in machine.steps):.0f} "
              f"| {whole['rx_bytes'] / steps / 1e6:.0f}, {whole['tx_bytes'] / steps / 1e6:.0f} "
              f"| {used['busy'] / used['cores']:.0%} | {used['steal'] / used['cores']:.0%} "
              f"| {whole['engine'] / gigabytes:.1f}, {other / gigabytes:.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name")
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--operation", default="alltoall")
    parser.add_argument("--warmup", type=int, default=2, help="first steps to leave out")
    options = parser.parse_args()
    machines = [Machine(folder, options.name, options.operation, options.warmup)
                for folder in options.folders]
    print_phases(machines)
    print_cores(machines)
    print_last(machines)


if __name__ == "__main__":
    main()
