"""Scenarios in which every call must succeed."""

import os
from collections.abc import Callable
from functools import partial
from statistics import median

from checker.faults import Fault
from checker.run import Run
from driver.trial import Trial

SLOW_SECONDS = 240
# Far longer than a loaded machine holds up a process, so that only a wait for that node can fail.
FAR_MS = 200


def longest_step(run: Run) -> float:
    """In seconds, from the last member's entry."""
    steps = (step for step in run.steps.values() if step.entered and step.outcome)
    return max(min(c.end for c in s.outcome.values()) - max(s.entered.values()) for s in steps)


def use_defaults(trial: Trial, nodes: int, ranks_per_node: int, **workload: object) -> None:
    setup = trial.setup
    setup.nodes, setup.ranks_per_node, setup.profile = nodes, ranks_per_node, "jitter"
    setup.environment, setup.namespaces = {}, False
    setup.workload |= workload


def no_fault(profile: str, trial: Trial) -> None:
    trial.setup.profile = profile
    trial.setup.workload["steps"] = 300
    trial.start()
    trial.finish(SLOW_SECONDS)


def play(mix: str, trial: Trial) -> None:
    """One part of the usual mix, or the threads that it lacks, for much longer."""
    trial.setup.workload |= {"mix": mix, "seconds": 3}
    trial.start()
    trial.finish(SLOW_SECONDS)


def ride_out(trial: Trial, fault: Fault) -> None:
    trial.undo(fault, 2.0)
    run = trial.finish_in_order()
    # The checker would excuse an error if the fault had been undone late.
    trial.demand(run.first_error is None, "P7", f"the job ended after {fault.seconds:.2f} s of it")


def short_fault(kind: str, trial: Trial) -> None:
    if kind == "cut":
        trial.use_namespaces()
    trial.start()
    ride_out(trial, trial.strike(kind, trial.node))


def slow_rank(act: str, seconds: int, trial: Trial) -> None:
    trial.setup.workload |= {"act": act, "actor": trial.rank_on(trial.node), "after": 0.2}
    trial.setup.workload |= {"lasting": seconds, "seconds": seconds + 1}
    trial.start()
    run = trial.finish(SLOW_SECONDS)
    trial.demand(any(rank.events_of("act") for rank in run.ranks), "test", "the rank did not act")


def crawl(in_kernel: bool, trial: Trial) -> None:
    """Each node sends 3 MiB at 4 Mbit/s, which the library or the kernel enforces."""
    use_defaults(trial, 4, 2, mix="alltoall", block="256k", steps=1)
    trial.setup.profile, trial.setup.heap = "rate=4Mbit", "32M"
    if in_kernel:
        trial.use_namespaces()
        trial.setup.profile, trial.setup.link_rate = "jitter", "4mbit"
    trial.start()
    seconds = longest_step(trial.finish(SLOW_SECONDS))
    trial.notes.append(f"the longest step took {seconds:.1f} s")
    trial.demand(seconds > 5, "test", "no step crawled")


def shared_uplink(trial: Trial) -> None:
    """Two racks of 24 nodes fill the one drop-tail link between them."""
    use_defaults(trial, 48, 1, mix="alltoall", block="8k", steps=1)
    trial.use_namespaces()
    trial.setup.profile, trial.setup.mtu, trial.setup.uplink_rate = "none", 9000, "25mbit"
    trial.start()
    trial.notes.append(f"the longest step took {longest_step(trial.finish(SLOW_SECONDS)):.1f} s")


def suspend(trial: Trial) -> None:
    """As a batch system does to a whole job."""
    trial.start()
    trial.undo(trial.hit("stop_job", 0), trial.random.uniform(4, 7))
    trial.finish_in_order()


def crowd(nodes: int, trial: Trial) -> None:
    """16 ranks on each of two cores."""
    use_defaults(trial, nodes, 32 // nodes, seconds=5)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, trial.random.sample(cores, min(2, len(cores))))
    trial.start()
    trial.finish(SLOW_SECONDS)


def incast(trial: Trial) -> None:
    use_defaults(trial, 32, 1, mix="gather", block="128k", steps=60)
    trial.setup.heap = "32M"
    trial.setup.environment = {"LANDFALL_SOCKET_BUFFER": "212992", "LANDFALL_LANES": "1"}
    trial.start()
    trial.finish(SLOW_SECONDS)


def churn(trial: Trial) -> None:
    use_defaults(trial, 3, 2, mix="jobs", steps=500)
    trial.setup.profile, trial.setup.heap = "loss=5%,duplicate=1%,jitter=200us", "1M"
    trial.start()
    trial.finish(SLOW_SECONDS)


def large_offsets(trial: Trial) -> None:
    use_defaults(trial, 2, 1, lead="4100M", steps=1000)
    trial.setup.heap = "4120M"
    trial.start()
    trial.finish(SLOW_SECONDS)


def far_target(trial: Trial) -> None:
    """A flush that waited for the far node would take about as long as its delay."""
    trial.use_namespaces()
    trial.setup.nodes, trial.setup.ranks_per_node, trial.setup.profile = 4, 2, "jitter"
    trial.setup.node_profiles = {3: f"delay={FAR_MS}ms"}
    trial.setup.workload |= {"mix": "far", "steps": 25}
    trial.start()
    calls = [call for rank in trial.finish(SLOW_SECONDS).ranks for call in rank.calls]
    for size, suffix in (("1 KiB", ""), ("32 KiB", "_bulk")):
        nears, fars = (
            [1000 * (call.end - call.begin) for call in calls if call.name == name + suffix]
            for name in ("flush_near", "flush_far")
        )
        near, far = median(nears), median(fars)
        trial.notes.append(f"puts of {size}: median {near:.2f} ms near, then {far:.0f} ms far")
        trial.demand(near + far >= FAR_MS / 2, "test", "nothing was pending to the far node")
        trial.demand(near < 20, "P3", f"puts of {size} to a near target were held up")


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    **{f"load_{name}": partial(no_fault, name) for name in ("jitter", "congested", "hostile")},
    "pause_rank_2s": partial(short_fault, "stop_rank"),
    "pause_engine_2s": partial(short_fault, "stop_engine"),
    "pause_node_2s": partial(short_fault, "stop_node"),
    "cut_2s": partial(short_fault, "cut"),
    "compute_12s": partial(slow_rank, "compute", 12),
    "read_1s": partial(slow_rank, "read", 1),
    "fork": partial(slow_rank, "fork", 1),
    "crawl": partial(crawl, False),
    "crowd": partial(crowd, 8),
    "incast": incast,
    "churn": churn,
    "large_offsets": large_offsets,
    "far_target": far_target,
    "crawl_in_queue": partial(crawl, True),
    "crowd_of_nodes": partial(crowd, 32),
    "shared_uplink": shared_uplink,
    "suspend": suspend,
    **{mix: partial(play, mix) for mix in ("surround", "threads", "withdraw")},
}
