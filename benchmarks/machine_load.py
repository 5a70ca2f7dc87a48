#!/usr/bin/env python3
"""Runs a command, and records what the cores and a card do meanwhile, for time_table.py."""

import argparse
import json
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

PERIOD_SECONDS = 0.025
# In the order of /proc/stat.
TICKS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICK_SECONDS = 0.01


def descendants(pid: int) -> dict[int, str]:
    """Each process below `pid`, as part of the engine or of the ranks."""
    found: dict[int, str] = {}
    with suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, children.read_text().split()):
                name = Path(f"/proc/{child}/comm").read_text()
                found |= {child: "engine" if "engine" in name else "ranks"} | descendants(child)
    return found


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # What clock_getcpuclockid() gives.


def machine_counts(interface: str) -> dict[str, float]:
    with open("/proc/stat") as stat:
        ticks = stat.readline().split()[1:]
    counts = {name: int(value) * TICK_SECONDS for name, value in zip(TICKS, ticks)}
    for way in ("rx_bytes", "tx_bytes"):
        counts[way] = int(Path(f"/sys/class/net/{interface}/statistics/{way}").read_text())
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="gets a line of JSON for each sample")
    parser.add_argument("interface", help="the card that carries the job")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    parts: dict[int, str] = {}
    used: dict[int, float] = {}
    next_search = 0.0
    with subprocess.Popen(options.command) as job, options.file.open("w") as file:
        while job.poll() is None:
            if time.monotonic() >= next_search:
                parts |= descendants(job.pid)
                next_search = time.monotonic() + 0.5
            sample = {"time": time.time(), "engine": 0.0, "ranks": 0.0}
            sample |= machine_counts(options.interface)
            for pid, part in parts.items():
                with suppress(OSError):
                    used[pid] = cpu_seconds(pid)
                sample[part] += used.get(pid, 0.0)
            print(json.dumps({name: round(value, 4) for name, value in sample.items()}), file=file)
            time.sleep(PERIOD_SECONDS)
    return job.returncode


if __name__ == "__main__":
    sys.exit(main())
