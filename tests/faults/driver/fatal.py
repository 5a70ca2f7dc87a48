"""Scenarios whose faults end the job, or may."""

import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from checker import judge
from checker.ending import LONE_FAULT_SECONDS
from checker.faults import Fault
from driver import processes
from driver.job import Job
from driver.trial import END_SECONDS, Trial

PROCESS_FAULTS = ["kill_rank", "stop_rank", "kill_engine", "stop_engine", "kill_node", "stop_node"]
# Seconds after the stop: around the silence limit, while the others settle, and when they have
# answered but still watch their buffers.
WAKE_TIMES = {"at_limit": (2.8, 3.2), "while_settling": (3.2, 4.0), "late": (5.0, 7.0)}


def process_fault(kind: str, trial: Trial) -> None:
    trial.start()
    trial.hit(kind, trial.node)
    run = trial.finish()
    # An engine that is lost gives no verdict, and one that is alone in a job of two no majority.
    is_lost = not kind.endswith("_rank")
    for rank in run.ranks:
        if rank.first_failure and run.survives(rank):
            wanted = not is_lost or (rank.node != trial.node and trial.setup.nodes > 2)
            trial.demand(rank.agreed == wanted, "P6", f"{rank} says agreed={rank.agreed}")


def fault_in_threads(trial: Trial) -> None:
    trial.setup.workload["mix"] = "threads"
    process_fault(trial.random.choice(PROCESS_FAULTS), trial)


def stop_lane(trial: Trial) -> None:
    trial.start()
    trial.faults.append(Fault("stop_lane", time.time(), nodes=[trial.node]))
    with processes.Stall(trial.job.engines[trial.node], "lane-0") as stall:
        stall.hold(END_SECONDS)
    trial.demand(not stall.alive, "P4", "the engine outlived its stuck lane")
    trial.finish()


def own_fault(act: str, trial: Trial) -> None:
    after = round(trial.random.uniform(0.1, 0.7), 3)
    trial.setup.workload |= {"act": act, "actor": trial.rank_on(trial.node), "after": after}
    trial.start()
    trial.demand(trial.finish().doom is not None, "test", "the rank did not act")


def cut(kind: str, extent: str, trial: Trial) -> None:
    trial.use_namespaces()
    trial.setup.split_trains = kind == "drop_large"
    if kind == "drop_large":
        # Without large blocks nothing would be lost.
        trial.setup.workload["block"] = max(2048, 2**18 // trial.setup.ranks)
        trial.setup.heap = "16M"
    trial.start()
    if extent == "half":
        trial.cut(kind, trial.random.sample(range(trial.setup.nodes), trial.setup.nodes // 2))
    else:
        trial.cut(kind, [trial.node], [trial.other_node()] if extent == "link" else None)
    trial.finish()


def draw_waking(when: str, trial: Trial) -> float:
    """The ranks watch their buffers until after it."""
    after = trial.random.uniform(*WAKE_TIMES[when])
    trial.setup.workload["linger"] = max(1.0, round(after - 2.5, 1))
    return after


def wake_after(trial: Trial, fault: Fault, after: float) -> None:
    trial.undo(fault, after)
    if fault.seconds < LONE_FAULT_SECONDS:
        time.sleep(1.5)
    trial.finish_in_order()


def wake(kind: str, when: str, trial: Trial) -> None:
    after = draw_waking(when, trial)
    if kind == "cut":
        trial.use_namespaces()
    trial.start()
    wake_after(trial, trial.strike(kind, trial.node), after)


def wake_node_alone(trial: Trial) -> None:
    """Its launcher is stopped with it, and all the other nodes have exited when it wakes."""
    trial.use_namespaces()
    trial.start()
    trial.undo(trial.hit("stop_node", trial.node), 10)
    trial.finish()


def two_faults(trial: Trial) -> None:
    """The second comes with the first, or during its alarm."""
    first, second = trial.random.choice(PROCESS_FAULTS), trial.random.choice(PROCESS_FAULTS)
    trial.start()
    trial.hit(first, trial.node)
    alarm = 0.0 if first in ("kill_rank", "kill_engine") else trial.random.choice([0.0, 2.9])
    time.sleep(alarm + trial.random.choice([0.0, trial.random.uniform(0, 0.6)]))
    trial.hit(second, trial.other_node())
    trial.finish()


def cut_and_kill(trial: Trial) -> None:
    trial.use_namespaces()
    trial.start()
    trial.cut(trial.random.choice(["cut", "cut_one_way"]), [trial.node], [trial.other_node()])
    time.sleep(trial.random.uniform(0, 0.3))
    trial.hit("kill_rank", trial.random.randrange(trial.setup.nodes))
    trial.finish()


def kill_during_pause(trial: Trial) -> None:
    """A node that may alone know of a commit wakes at some point of the others' settling."""
    trial.start()
    pause = trial.hit("stop_node", trial.node)
    trial.hit("kill_rank", trial.other_node())
    trial.undo(pause, trial.random.uniform(0.2, 0.8))
    trial.finish()


def kill_parent_of_fork(trial: Trial) -> None:
    """The child holds the dead rank's descriptors open."""
    trial.setup.ranks_per_node = 1
    trial.setup.workload |= {"act": "fork", "actor": trial.node, "lasting": 7}
    trial.start()
    trial.hit("kill_rank", trial.node)
    trial.finish()


def stop_rank_unheard(trial: Trial) -> None:
    """A node's only rank is stopped and the rendezvous is gone: only its engine can tell."""
    trial.use_namespaces()
    trial.setup.ranks_per_node = 1
    trial.start()
    trial.hit("kill_node", 0)
    trial.hit("stop_rank", 1)
    trial.finish()


def restart_node(trial: Trial) -> None:
    """The same command line again, with the same token, address and ports. It must not join."""
    trial.use_namespaces()
    trial.setup.environment["LANDFALL_STARTUP_TIMEOUT"] = "15s"
    trial.start()
    trial.hit("kill_node", trial.node)
    setup = replace(trial.setup, environment={"LANDFALL_STARTUP_TIMEOUT": "3s"})
    again = Job(setup, trial.programs, trial.folder / "restarted")
    again.token = trial.job.token
    again.start_node(trial.node)
    trial.demand(processes.wait_for(again.ended, END_SECONDS), "P4", "the restarted node hung")
    trial.demand(not any(again.logs.iterdir()), "P4", "the restarted node joined a job")
    trial.finish()


def new_job_on_node(trial: Trial) -> None:
    """A new job takes the dead node's ports, and gets the old job's resends and alarms."""
    trial.use_namespaces()
    trial.start()
    trial.hit("kill_node", trial.node)
    setup = replace(trial.setup, nodes=2, ranks_per_node=2, workload={"seconds": 4})
    new = Job(setup, trial.programs, trial.folder / "new")
    time.sleep(0.3)  # Until the ports are free.
    new.start_on(trial.node, [])
    trial.demand(processes.wait_for(new.ended, END_SECONDS), "P7", "the new job hung")
    trial.finish()
    trial.violations += judge.judge(judge.load(new.logs, []))


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    **{kind: partial(process_fault, kind) for kind in PROCESS_FAULTS},
    "stop_lane": stop_lane,
    **{act: partial(own_fault, act) for act in ("exit", "abort", "throw", "leave")},
    "cut_node": partial(cut, "cut", "node"),
    "cut_half": partial(cut, "cut", "half"),
    "cut_link": partial(cut, "cut", "link"),
    "cut_node_one_way": partial(cut, "cut_one_way", "node"),
    "cut_link_one_way": partial(cut, "cut_one_way", "link"),
    "drop_large_node": partial(cut, "drop_large", "node"),
    "drop_large_link": partial(cut, "drop_large", "link"),
    **{
        f"wake_{target}_{when}": partial(wake, f"stop_{target}", when)
        for target in ("rank", "engine", "node")
        for when in WAKE_TIMES
    },
    "wake_node_alone": wake_node_alone,
    **{f"heal_{when}": partial(wake, "cut", when) for when in WAKE_TIMES},
    "two_faults": two_faults,
    "cut_and_kill": cut_and_kill,
    "kill_during_pause": kill_during_pause,
    "kill_parent_of_fork": kill_parent_of_fork,
    "restart_node": restart_node,
    "new_job_on_node": new_job_on_node,
    "stop_rank_unheard": stop_rank_unheard,
    "fault_in_threads": fault_in_threads,
}
