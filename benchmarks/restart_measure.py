#!/usr/bin/env python3
"""Times the way from a fault to the end of the first new step.

Each node is a network namespace with its own launcher, and one more is a spare.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FAULTS = ("rank", "engine", "node", "pause", "cut")


def ip(line: str) -> str:
    return subprocess.check_output(["ip", *line.split()], text=True)


def build_network(machines: int) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    ip("link add fabric up type bridge")
    for machine in range(machines):
        name = f"m{machine}"
        ip(f"netns add {name}")
        ip(f"link add {name} up mtu 9000 master fabric type veth peer wire mtu 9000 netns {name}")
        ip(f"-n {name} address add 10.20.0.{machine + 1}/24 dev wire")
        ip(f"-n {name} link set wire up")


def processes(machine: int, name: str = "") -> list[int]:
    found = []
    for pid in ip(f"netns pids m{machine}").split():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text().startswith(name):
                found.append(int(pid))
    return found


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Job:
    def __init__(self, options: argparse.Namespace, log: Path) -> None:
        self.options = options
        self.log = log
        self.places = list(range(options.nodes))
        self.spare = options.nodes
        for machine in range(options.nodes + 1):
            self.boot(machine)

    def boot(self, machine: int) -> None:
        options = self.options
        line = (f"ip netns exec m{machine} {options.bin}/landfall run --nodes {options.nodes} "
                f"--ranks-per-node {options.ranks_per_node} --spare-nodes 1 --max-restarts 1000 "
                f"{options.launcher} --node-rank {machine} --rendezvous 10.20.0.1:7400 -- "
                f"{options.bin}/restart-bench --state {options.state} --for-ever 20")
        with self.log.open("a") as output:
            subprocess.Popen(line.split(), stdout=output, stderr=output,
                             env={**os.environ, "LANDFALL_TOKEN": "benchmark",
                                  "LANDFALL_RUN_ID": f"benchmark-{os.getpid()}"})

    def await_event(self, event: str, after: float) -> float:
        while time.monotonic() < after + 60:
            for words in map(str.split, self.log.read_text().splitlines()):
                if len(words) == 3 and words[0] == event and float(words[2]) > after:
                    return float(words[2])
            time.sleep(0.05)
        sys.exit(f"no '{event}' within a minute:\n{self.log.read_text()}")

    def measure(self, fault: str) -> dict[str, object]:
        self.await_event("saved", time.monotonic())
        time.sleep(random.uniform(0, 0.5))
        place = random.randrange(len(self.places))
        victim = self.places[place]
        name = {"rank": "restart-bench", "engine": "landfall-engine"}.get(fault, "")
        pids = processes(victim, name)
        start = time.monotonic()
        if fault == "cut":
            ip(f"link set m{victim} nomaster")
        else:
            send(pids[:1] if fault == "rank" else pids,
                 signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        times = {event + "_s": round(self.await_event(event, start) - start, 2)
                 for event in ("joined", "restored", "stepped")}
        if fault in ("node", "pause", "cut"):
            self.places[place], self.spare = self.spare, victim
            ip(f"link set m{victim} master fabric")
            send(pids, signal.SIGCONT)
            if fault == "node":
                self.boot(victim)
        return {"fault": fault, **times}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--bin", default=Path(__file__).resolve().parents[1] / "build/bin")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--ranks-per-node", type=int, default=16)
    parser.add_argument("--state", default="8MiB")
    parser.add_argument("--launcher", default="", help="further options for `landfall run`")
    options = parser.parse_args()
    if not set(options.faults) <= set(FAULTS):
        parser.error(f"a fault is one of {', '.join(FAULTS)}")
    if os.getpid() != 1:  # As the first process of a namespace, it leaves nothing behind.
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc",
                              "--kill-child", sys.executable, *sys.argv])
    build_network(options.nodes + 1)
    with tempfile.TemporaryDirectory() as folder:
        job = Job(options, Path(folder, "log"))
        for fault in options.faults or FAULTS:
            print(json.dumps(job.measure(fault)), flush=True)


if __name__ == "__main__":
    main()
