"""The switch's port to node 0 is slow, behind a deep queue that drops nothing."""

import time
from collections.abc import Callable
from functools import partial

from driver import harmless, network
from driver.trial import Trial

# Node 0 is the root of the gather, so there it sends no blocks that could carry its answers.
MIXES = ["alltoall", "gather"]
FAULTS = {"kill": ["kill_rank", "kill_node"], "pause": ["stop_rank", "stop_node"], "cut": ["cut"]}


def prepare(trial: Trial, nodes: int, ranks_per_node: int, **workload: object) -> None:
    harmless.use_defaults(trial, nodes, ranks_per_node, **workload)
    trial.use_namespaces()
    trial.setup.profile, trial.setup.mtu, trial.setup.heap = "none", 9000, "128M"


def slow_receiver(mix: str, mbit: int, trial: Trial) -> None:
    """The port slows down when the job's windows have grown to suit a fast one."""
    prepare(trial, 8, 2, mix=mix, block="512k", seconds=3)
    trial.start()
    network.throttle_port(0, f"{mbit}mbit")
    seconds = harmless.longest_step(trial.finish(harmless.SLOW_SECONDS))
    trial.notes.append(f"the longest step took {seconds:.1f} s")
    trial.demand(seconds * mbit > 25, "test", "no step waited for the port")


def fault_behind_queue(mix: str, fault: str, trial: Trial) -> None:
    """The port is slow from the start, so no queue may delay the error. A step takes 7 s."""
    prepare(trial, 64, 1, mix=mix, block="128k")
    trial.setup.port_rate, trial.setup.driver = "10mbit", "rule"
    trial.start()
    time.sleep(trial.random.uniform(2, 9))
    trial.strike(trial.random.choice(FAULTS[fault]), trial.node)
    trial.finish()


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    f"slow_receiver_{mix}_{mbit}mbit": partial(slow_receiver, mix, mbit)
    for mix in MIXES
    for mbit in (10, 20, 50)
}
ON_64_NODES: dict[str, Callable[[Trial], None]] = {
    f"slow_port_{mix}_{fault}": partial(fault_behind_queue, mix, fault)
    for mix in MIXES
    for fault in FAULTS
}
