"""One running job of the workload."""

import os
import secrets
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from checker.history import Event, read_events
from driver import network, processes

RENDEZVOUS_PORT = 7400
ENGINE_PORT = 7500
# Ranks that still call after so long have missed the request to finish.
ROUND_SECONDS = 240
# Who moves the blocks of a step. With "rule", the library chooses.
DRIVERS = ["rule", "lanes", "ranks"]


@dataclass
class Setup:
    nodes: int
    ranks_per_node: int
    seed: int
    profile: str = "jitter"
    driver: str = "rule"
    node_profiles: dict[int, str] = field(default_factory=dict)
    # Each node gets a network namespace and a launcher of its own. Otherwise: one on loopback.
    namespaces: bool = False
    cards: int = 1
    mtu: int = 1500
    split_trains: bool = False
    link_rate: str = ""
    port_rate: str = ""  # Into node 0.
    uplink_rate: str = ""  # Between the lower and the upper half of the nodes.
    heap: str = "16M"
    program: str = "fault-workload"
    spare_nodes: int = 0
    max_restarts: int = 0
    environment: dict[str, str] = field(default_factory=dict)
    workload: dict[str, object] = field(default_factory=dict)

    @property
    def ranks(self) -> int:
        return self.nodes * self.ranks_per_node

    @property
    def machines(self) -> int:
        return self.nodes + self.spare_nodes


class Job:
    def __init__(self, setup: Setup, programs: Path, folder: Path) -> None:
        self.setup = setup
        self.programs = programs
        self.folder = folder
        self.logs = folder / "logs"
        self.token = secrets.token_hex(16)
        self.launchers: list[subprocess.Popen[bytes]] = []
        self.starts: dict[int, Event] = {}
        self.engines: dict[int, int] = {}
        self.is_finishing = False
        self.logs.mkdir(parents=True)

    def start(self) -> None:
        if not self.setup.namespaces:
            return self.launch([], [], 0)
        for node in range(self.setup.machines):
            self.start_node(node)

    def start_node(self, node: int) -> None:
        rendezvous = f"{network.address(0, self.setup.cards - 1)}:{RENDEZVOUS_PORT}"
        self.start_on(node, ["--node-rank", str(node), "--rendezvous", rendezvous])

    def start_on(self, node: int, options: list[str]) -> None:
        cards = ",".join(f"eth{card}" for card in range(self.setup.cards))
        link = ["--interface", cards, "--port", str(ENGINE_PORT)]
        self.launch(network.inside(node), options + link, node)

    def launch(self, prefix: list[str], options: list[str], node: int) -> None:
        setup = self.setup
        command = [*prefix, str(self.programs / "landfall"), "run", *options]
        command += ["--nodes", str(setup.nodes), "--ranks-per-node", str(setup.ranks_per_node)]
        command += ["--network", setup.node_profiles.get(node, setup.profile)]
        command += ["--seed", str(setup.seed), "--heap", setup.heap]
        if setup.max_restarts:
            command += ["--max-restarts", str(setup.max_restarts)]
        if setup.spare_nodes:
            command += ["--spare-nodes", str(setup.spare_nodes)]
        command += ["--", str(self.programs / setup.program), "--logs", str(self.logs)]
        for name, value in ({"seed": setup.seed} | setup.workload).items():
            command += [f"--{name}", str(value)]
        environment = os.environ | setup.environment | {"LANDFALL_TOKEN": self.token}
        environment["LANDFALL_RUN_ID"] = f"faults-{setup.seed}"
        environment["LANDFALL_NO_CHECKPOINT_DIR"] = "on"
        environment["LANDFALL_DRIVER"] = setup.driver
        if setup.driver == "rule":
            del environment["LANDFALL_DRIVER"]
        with open(self.folder / "output.txt", "ab") as output:
            self.launchers.append(
                subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=environment,
                    preexec_fn=processes.die_with_parent,
                )
            )

    def await_load(self, seconds: float) -> bool:
        """Returns whether every rank got to its main loop."""
        processes.wait_for(lambda: self.all_running() or self.ended(), seconds)
        for pid in processes.descendants(os.getpid()):
            if processes.read(pid, "comm").strip() == "landfall-engine":
                for variable in processes.read(pid, "environ").split("\0"):
                    if variable.startswith("LANDFALL_NODE="):
                        self.engines[int(variable.partition("=")[2])] = pid
        return self.all_running()

    def all_running(self) -> bool:
        for rank in range(len(self.starts), self.setup.ranks):
            path = self.logs / f"{rank}.events"
            events = read_events(path) if path.exists() else []
            if not any(event["event"] == "running" for event in events):
                return False
            self.starts[rank] = events[0]
        return True

    def rank_pid(self, rank: int) -> int:
        return int(self.starts[rank]["pid"])

    def node_pids(self, node: int) -> list[int]:
        if self.setup.namespaces:
            launcher = self.launchers[node].pid
            return [*processes.descendants(launcher), launcher]
        ranks = [start["pid"] for start in self.starts.values() if start["node"] == node]
        return [self.engines[node], *ranks]

    def ask_to_finish(self) -> None:
        self.is_finishing = True
        self.launchers[0].send_signal(signal.SIGUSR1)

    def has_error(self) -> bool:
        return any('"error"' in path.read_text() for path in self.logs.glob("*.events"))

    def await_end(self, has_ended: Callable[[], bool], seconds: float) -> bool:
        """A job that was asked to finish first makes the rest of its round of calls, which may take
        long. So while it has no error, each rank has `seconds` from its own last call."""
        left = seconds
        latest = time.time() + ROUND_SECONDS
        while not processes.wait_for(has_ended, left):
            if not self.is_finishing or self.has_error():
                return False
            called = min(path.stat().st_mtime for path in self.logs.glob("*.calls"))
            left = min(called + seconds, latest) - time.time()
            if left <= 0:
                return False
        return True

    def ended(self) -> bool:
        return all(launcher.poll() is not None for launcher in self.launchers)
