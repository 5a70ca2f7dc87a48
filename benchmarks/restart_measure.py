#!/usr/bin/env python3
"""Times the way from a fault to the end of the first new step.

Each node is a network namespace with its own launcher, and so is each spare. The first line is for
the start. `launcher_cpu_s` is the sum over all launchers that outlive the fault.
"""

import argparse
import contextlib
import ipaddress
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FAULTS = ("rank", "engine", "node", "pause", "cut", "first", "switch")
OUTAGE = 8  # Seconds. The times of "switch" count from its end.


def ip(line: str) -> str:
    return subprocess.check_output(["ip", *line.split()], text=True)


def build_network(machines: int) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    ip("link add fabric up type bridge")
    for machine in range(machines):
        name = f"m{machine}"
        ip(f"netns add {name}")
        ip(f"link add {name} up mtu 9000 master fabric type veth peer wire mtu 9000 netns {name}")
        ip(f"-n {name} address add {ipaddress.ip_address('10.20.0.1') + machine}/16 dev wire")
        ip(f"-n {name} link set wire up")


def launcher_cpu() -> dict[str, float]:
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text() in ("landfall\n", "landfall-keeper\n"):
                seconds[process.name] = int((process / "schedstat").read_text().split()[0]) / 1e9
    return seconds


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
        for machine in range(options.nodes + options.spares):
            self.boot(machine)

    def boot(self, machine: int) -> None:
        options = self.options
        line = (f"ip netns exec m{machine} {options.bin}/landfall run --nodes {options.nodes} "
                f"--ranks-per-node {options.ranks_per_node} --spare-nodes {options.spares} "
                f"--max-restarts 1000 {options.launcher} "
                f"--node-rank {machine} --rendezvous 10.20.0.1:7400 -- "
                f"{options.bin}/restart-bench --state {options.state} --for-ever 20")
        with self.log.open("a") as output:
            subprocess.Popen(line.split(), stdout=output, stderr=output,
                             env={**os.environ, "LANDFALL_TOKEN": "a benchmark",
                                  "LANDFALL_NO_CHECKPOINT_DIR": "on",
                                  "LANDFALL_RUN_ID": f"benchmark-{os.getpid()}"})

    def await_event(self, event: str, after: float) -> float:
        while time.monotonic() < after + 60:
            for words in map(str.split, self.log.read_text().splitlines()):
                if len(words) == 3 and words[0] == event and float(words[2]) > after:
                    return float(words[2])
            time.sleep(0.05)
        sys.exit(f"no '{event}' within a minute:\n{self.log.read_text()}")

    def report(self, fault: str, start: float, cpu: dict[str, float]) -> None:
        times = {event + "_s": round(self.await_event(event, start) - start, 2)
                 for event in ("joined", "restored", "stepped")}
        used = [now - cpu.get(pid, 0) for pid, now in launcher_cpu().items()]
        print(json.dumps({"fault": fault, **times, "launcher_cpu_s": round(sum(used), 1),
                          "busiest_cpu_s": round(max(used), 2)}), flush=True)

    def measure(self, fault: str) -> None:
        self.await_event("saved", time.monotonic())
        time.sleep(random.uniform(0, 0.5))
        place = 0 if fault == "first" else random.randrange(len(self.places))
        victim = self.places[place]
        name = {"rank": "restart-bench", "engine": "landfall-engine"}.get(fault, "")
        pids = processes(victim, name)
        cpu = launcher_cpu()
        start = time.monotonic()
        if fault == "switch":
            ip("link set fabric down")
            time.sleep(OUTAGE)
            start = time.monotonic()
            ip("link set fabric up")
        elif fault == "cut":
            ip(f"link set m{victim} nomaster")
        else:
            send(pids[:1] if fault == "rank" else pids,
                 signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        self.report(fault, start, cpu)
        for new, node in re.findall(r"launcher (\d+) replaces launcher \d+ as node (\d+)",
                                    self.log.read_text()):
            self.places[int(node)] = int(new)
        if fault in ("node", "first", "pause", "cut"):
            ip(f"link set m{victim} master fabric")
            send(pids, signal.SIGCONT)
            if fault in ("node", "first"):
                self.boot(victim)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--bin", default=Path(__file__).resolve().parents[1] / "build/bin")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--ranks-per-node", type=int, default=16)
    parser.add_argument("--state", default="8MiB")
    parser.add_argument("--launcher", default="", help="further options for `landfall run`")
    options = parser.parse_args()
    if not set(options.faults) <= set(FAULTS):
        parser.error(f"a fault is one of {', '.join(FAULTS)}")
    if os.getpid() != 1:  # As the first process of a namespace, it leaves nothing behind.
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc",
                              "--kill-child", sys.executable, *sys.argv])
    build_network(options.nodes + options.spares)
    with tempfile.TemporaryDirectory() as folder:
        start = time.monotonic()
        job = Job(options, Path(folder, "log"))
        job.report("none", start, {})
        for fault in options.faults or FAULTS:
            job.measure(fault)


if __name__ == "__main__":
    main()
