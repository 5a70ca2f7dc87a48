"""One run of one scenario: the job, the faults done to it, and the verdict."""

import os
import random
import signal
import time
from pathlib import Path

from checker import judge
from checker.faults import CUTS, Fault
from checker.run import Run, Violation
from driver import network, processes
from driver.job import DRIVERS, Job, Setup

PROFILES = ["jitter", "jitter", "none", "congested", "hostile", "loss=2%,duplicate=2%,jitter=1ms"]
START_SECONDS = 90
# For the error, the lingering, and a launcher's grace period for stopped ranks.
END_SECONDS = 25


class Skip(Exception):
    """This machine cannot run the scenario."""


class Trial:
    def __init__(self, seed: int, programs: Path, folder: Path, sandboxed: bool) -> None:
        self.random = random.Random(seed)
        self.programs = programs
        self.folder = folder
        self.sandboxed = sandboxed
        self.overrides: dict[str, object] = {}  # Of the scenario's options for the workload.
        self.forced_driver: str | None = None
        self.faults: list[Fault] = []
        self.violations: list[Violation] = []
        self.notes: list[str] = []
        self.summary: judge.Summary | None = None
        self.stopped: list[tuple[Fault, processes.Victims]] = []

        radix = self.random.choice([2, 2, 3, 4])
        self.setup = Setup(
            nodes=self.random.randint(radix + 2, 7),
            ranks_per_node=self.random.randint(1, 3),
            seed=seed,
            profile=self.random.choice(PROFILES),
            driver=random.Random(f"driver {seed}").choice(DRIVERS),
            namespaces=self.random.random() < 0.5 and sandboxed,
            mtu=self.random.choice([1500, 9000]),
            environment={"LANDFALL_RADIX": str(radix), "LANDFALL_LANES": str(1 + seed % 2)},
            workload={"seconds": 120},
        )
        # Node `radix` is in another group of a vote's first round than node 0.
        self.node = [0, radix, 1][seed % 3]

    def enlarge(self, nodes: int, ranks_per_node: int) -> None:
        """Takes this size, and the library's defaults. Odd seeds take the largest usual radix."""
        self.setup.nodes, self.setup.ranks_per_node = nodes, ranks_per_node
        self.setup.profile, self.setup.environment, self.setup.heap = "jitter", {}, "4M"
        self.setup.driver = "rule"
        if self.setup.seed % 2:
            self.setup.environment["LANDFALL_RADIX"] = "8"
        self.node = min([0, 8, 1][self.setup.seed % 3], nodes - 1)

    def use_namespaces(self) -> None:
        if not self.sandboxed:
            raise Skip("needs user and network namespaces")
        self.setup.namespaces = True

    def rank_on(self, node: int) -> int:
        return node * self.setup.ranks_per_node + self.random.randrange(self.setup.ranks_per_node)

    def other_node(self) -> int:
        return self.random.choice([n for n in range(self.setup.nodes) if n != self.node])

    def create_job(self) -> None:
        self.setup.workload |= self.overrides
        self.setup.driver = self.forced_driver or self.setup.driver
        if self.setup.namespaces:
            network.build(self.setup.machines, self.setup.mtu, self.setup.split_trains)
        if self.setup.cards == 2:
            network.add_card(1, self.setup.machines, self.setup.mtu, self.setup.split_trains)
        if self.setup.link_rate:
            network.throttle(self.setup.nodes, self.setup.link_rate)
        if self.setup.port_rate:
            network.throttle_port(0, self.setup.port_rate)
        if self.setup.uplink_rate:
            network.split_racks(self.setup.nodes, self.setup.mtu, self.setup.uplink_rate)
        self.job = Job(self.setup, self.programs, self.folder / "job")
        self.job.start()

    def launch(self) -> None:
        """Returns once all ranks are at work."""
        self.create_job()
        if not self.job.await_load(START_SECONDS):
            output = (self.job.folder / "output.txt").read_text().splitlines()
            raise RuntimeError(" ".join(["the job did not start:", *output[-1:]]))

    def start(self) -> None:
        """Returns at a random moment of the job's work."""
        self.launch()
        time.sleep(self.random.uniform(0.1, 0.7) * (1 + self.setup.ranks / 200))

    def strike(self, kind: str, node: int) -> Fault:
        """Any fault of one node."""
        return self.cut(kind, [node]) if kind in CUTS else self.hit(kind, node)

    def hit(self, kind: str, node: int, rank: int | None = None) -> Fault:
        """Kills or stops the whole job, the node, its engine, or one of its ranks."""
        verb, target = kind.split("_")
        if target == "rank":
            rank = self.rank_on(node) if rank is None else rank
            fault, pids = Fault(kind, 0, rank=rank), [self.job.rank_pid(rank)]
        elif target == "job":
            fault = Fault(kind, 0, nodes=list(range(self.setup.nodes)))
            pids = processes.descendants(os.getpid())
        else:
            fault = Fault(kind, 0, nodes=[node])
            pids = self.job.node_pids(node) if target == "node" else [self.job.engines[node]]
        mine = set(processes.descendants(os.getpid()))
        victims = processes.Victims([pid for pid in pids if pid in mine])
        fault.at = time.time()
        victims.send(signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
        return self.record(fault, victims)

    def record(self, fault: Fault, victims: processes.Victims) -> Fault:
        """Of processes that have been sent their signal."""
        if processes.wait_for(victims.halted, 1, interval=0.001):
            fault.done = time.time()
        if fault.kind.startswith("stop"):
            self.stopped.append((fault, victims))
        self.faults.append(fault)
        return fault

    def cut(self, kind: str, nodes: list[int], peers: list[int] | None = None) -> Fault:
        inward = kind != "cut" and self.random.randrange(2) == 1
        return self.drop(Fault(kind, time.time(), nodes=nodes, peers=peers or [], inward=inward))

    def mute(self, nodes: list[int], peers: list[int] | None = None) -> Fault:
        """The peers, or all others, no longer hear the nodes."""
        return self.drop(Fault("cut_one_way", time.time(), nodes=nodes, peers=peers or []))

    def drop(self, fault: Fault) -> Fault:
        far = sorted(fault.far_end(self.setup.machines))
        paths = [(fault.nodes, far), (far, fault.nodes)]
        if fault.kind != "cut":
            paths = [paths[fault.inward]]
        network.drop(f"cut{len(self.faults)}", paths, only_large=fault.kind == "drop_large")
        fault.done = time.time()
        self.faults.append(fault)
        return fault

    def undo(self, fault: Fault, after: float) -> None:
        time.sleep(max(0.0, fault.at + after - time.time()))
        if fault.kind.startswith("stop"):
            mine = next(victims for each, victims in self.stopped if each is fault)
            others = (v for each, v in self.stopped if each is not fault and each.until is None)
            mine.send(signal.SIGCONT, spared={pid for each in others for pid in each.descriptors})
        else:
            network.heal(f"cut{self.faults.index(fault)}")
        fault.until = time.time()

    def demand(self, holds: bool, promise: str, text: str) -> None:
        if not holds:
            self.violations.append(Violation(promise, text))

    def finish_in_order(self) -> Run:
        """Lets the job work on for a moment, and asks it to leave if it is still there."""
        time.sleep(0.5)
        if not self.job.has_error():
            self.job.ask_to_finish()
        return self.finish()

    def finish(self, seconds: float = END_SECONDS) -> Run:
        """Waits for the job's end, and judges it."""
        frozen = self.frozen_launchers()
        awake = [each for each in self.job.launchers if each.pid not in frozen]
        ended = self.job.await_end(lambda: all(each.poll() is not None for each in awake), seconds)
        self.demand(ended, "P4", f"a launcher was still there after {seconds} s")
        if ended and not frozen:
            gone = processes.wait_for(lambda: not processes.descendants(os.getpid()), 5, 0.1)
            self.demand(gone, "P4", "processes were left behind")
        statuses = [each.returncode for each in awake]
        processes.kill_descendants()

        for number, fault in enumerate(self.faults):
            if fault.kind in CUTS and fault.spares_a_path(self.setup.nodes):
                fault.first_drop = network.first_drop(f"cut{number}")
        (self.folder / "faults.jsonl").write_text("".join(f.to_json() + "\n" for f in self.faults))
        self.run = judge.load(self.job.logs, self.faults)
        self.violations += judge.judge(self.run)
        self.summary = judge.summarize(self.run)
        if self.run.doom is None:
            self.demand(not any(statuses), "P7", f"the launchers exited with {statuses}")
        else:
            self.demand(0 not in statuses, "P4", f"the launchers exited with {statuses}")
        return self.run

    def frozen_launchers(self) -> set[int]:
        """Those of nodes that were stopped for good."""
        stopped = {p for f, victims in self.stopped if not f.until for p in victims.descriptors}
        return stopped & {launcher.pid for launcher in self.job.launchers}
