"""Faults in the middle of a step: while large blocks move, or when only some nodes have decided."""

import time
from collections.abc import Callable
from functools import partial

from checker.agreement import CALM_SECONDS
from checker.faults import Fault
from checker.history import last_step, read_events
from checker.run import Run
from driver import fatal, harmless, processes
from driver.trial import Trial

IN_BULK = [
    "kill_rank",
    "stop_node",
    "wake_engine_while_settling",
    "cut_link",
    "heal_at_limit",
    "two_faults",
    "pause_engine_2s",
    "cut_2s",
]
WHILE_STREAMED = [
    "kill_rank",
    "kill_engine",
    "stop_node",
    "throw",
    "cut_link",
    "wake_rank_late",
    "two_faults",
    "pause_engine_2s",
    "cut_2s",
]
WHILE_LENT = ["kill_rank", "wake_rank_late"]
WITHOUT_RIGHTS = ["kill_rank", "kill_engine", "wake_rank_late", "pause_rank_2s"]
ON_EITHER_PATH = ["cut_node", "wake_node_late", "pause_engine_2s"]
TRIP_SECONDS = 60
CUT_ATTEMPTS = 30


def in_bulk(scenario: Callable[[Trial], None], trial: Trial) -> None:
    """Every pattern, plans and each kind of memory, with large blocks."""
    setup = trial.setup
    setup.ranks_per_node, setup.heap = trial.random.randint(1, 2), "96M"
    setup.environment["LANDFALL_LANES"] = str(trial.random.choice([2, 3, 4, 8]))
    setup.workload |= {"mix": "bulk", "block": "512k"}
    scenario(trial)


def lent(scenario: Callable[[Trial], None], trial: Trial) -> None:
    """As in_bulk, with more blocks than a step may copy."""
    setup = trial.setup
    setup.nodes, setup.ranks_per_node, setup.heap = 3, 2, "256M"
    trial.node = setup.seed % 3
    setup.workload |= {"mix": "bulk", "block": "3200k"}
    scenario(trial)


def without_rights(scenario: Callable[[Trial], None], trial: Trial) -> None:
    """Neighbours, and for some ranks lanes too, wait for the owner to copy what it has lent."""
    trial.setup.workload["undumpable"] = "1,3,5"
    lent(scenario, trial)


def streamed(scenario: Callable[[Trial], None], trial: Trial) -> None:
    """Ranks spend most of their time between two calls of a plan's ready()."""
    setup = trial.setup
    setup.ranks_per_node, setup.heap = trial.random.randint(1, 2), "96M"
    setup.workload |= {"mix": "ready", "block": trial.random.choice(["32k", "512k"])}
    scenario(trial)


def withdraw(trial: Trial) -> None:
    """Some ranks destroy a released plan as its blocks land, and a rank is killed."""
    trial.setup.workload["mix"] = "withdraw"
    trial.start()
    trial.hit("kill_rank", trial.node)
    events = [event for rank in trial.finish().ranks for event in rank.events_of("withdrawn")]
    early = sum(1 for event in events if not event["whole"])
    trial.notes.append(f"{early} of {len(events)} ranks withdrew before all blocks had landed")


def trip(moment: str, trial: Trial) -> Fault:
    """Stops a rank when only a part of a block of 1 MiB has reached it, or has come from it.

    At the moment "ready" it stops itself between two calls of a plan's ready().
    """
    setup = trial.setup
    setup.nodes, setup.ranks_per_node, setup.heap = 3, 2, "64M"
    trial.node = setup.seed % 3
    victim, stranger = trial.rank_on(trial.node), trial.rank_on(trial.other_node())
    neighbour = victim ^ 1
    target, source = {
        "send": (stranger, victim),
        "receive": (victim, stranger),
        "copy": (victim, neighbour),
        "being_copied": (neighbour, victim),
        "ready": (victim, victim),
    }[moment]
    mix = "ready" if moment == "ready" else "alltoall"
    setup.workload |= {"mix": mix, "block": "1M", "act": "trip", "actor": target}
    setup.workload |= {"source": source, "victim": victim}
    setup.workload["after"] = round(trial.random.uniform(0, 0.4), 3)
    trial.launch()

    def trips() -> list[float]:
        events = read_events(trial.job.logs / f"{target}.events")
        return [event["at"] for event in events if event["event"] == "trip"]

    if not processes.wait_for(lambda: bool(trips()), TRIP_SECONDS, 0.005):
        raise RuntimeError(f"rank {target} never saw a part of a block")
    victims = processes.Victims([trial.job.rank_pid(victim)])
    return trial.record(Fault("stop_rank", trips()[0], rank=victim), victims)


def pause_midway(moment: str, trial: Trial) -> None:
    harmless.ride_out(trial, trip(moment, trial))


def wake_midway(moment: str, trial: Trial) -> None:
    """The rank wakes with half a block in hand, when the others may have freed their arrays."""
    after = fatal.draw_waking(trial.random.choice(["while_settling", "late"]), trial)
    fatal.wake_after(trial, trip(moment, trial), after)


def lose_midway(moment: str, trial: Trial) -> None:
    """The stopped rank is killed, or goes on just after something else was lost."""
    kind = trial.random.choice(["kill_rank", "kill_rank", "kill_engine", "kill_node", "cut"])
    if kind == "cut":
        trial.use_namespaces()
    stop = trip(moment, trial)
    if kind == "kill_rank" and trial.random.random() < 0.5:
        trial.hit(kind, trial.node, stop.rank)
    else:
        trial.strike(kind, trial.random.randrange(trial.setup.nodes))
    trial.undo(stop, time.time() - stop.at + trial.random.uniform(0, 0.8))
    trial.finish()


def lose_straggler(kind: str, trial: Trial) -> None:
    """A node's messages straggle, so that often only some nodes have its last one."""
    trial.use_namespaces()
    trial.setup.profile, trial.setup.node_profiles = "none", {trial.node: "jitter=30ms"}
    trial.setup.environment["LANDFALL_RADIX"] = "8"
    trial.setup.workload["mix"] = "barrier"
    trial.start()
    trial.hit(kind, trial.node)
    trial.finish()


def part_the_nodes(trial: Trial) -> tuple[int, Fault]:
    """Mutes one node towards some others, until those others are a step apart."""
    nodes = range(trial.setup.nodes)
    for _ in range(CUT_ATTEMPTS):
        victim, *others = trial.random.sample(nodes, len(nodes))
        cut = trial.mute([victim], others[: trial.random.randrange(1, len(others))])
        time.sleep(0.2)
        logs = [trial.job.logs / f"{node * trial.setup.ranks_per_node}.calls" for node in others]
        steps = [last_step(log) for log in logs]
        time.sleep(0.1)  # Logs that are read in turn also differ while the job goes on.
        if len(set(steps)) > 1 and steps == [last_step(log) for log in logs]:
            return victim, cut
        trial.undo(cut, 0)
        time.sleep(CALM_SECONDS)  # Or this cut would let the verdict split at the next.
    raise RuntimeError("no cut left the nodes a step apart")


def steps_in_doubt(run: Run, loss: Fault) -> int:
    """Those that some survivors had finished at the loss, and others had not."""
    survivors = {rank.rank for rank in run.ranks if rank.node not in loss.nodes}
    return sum(
        len({call.end < loss.at for rank, call in step.outcome.items() if rank in survivors}) == 2
        for step in run.steps.values()
    )


def lose_in_decision(kind: str, trial: Trial) -> None:
    """Some survivors have returned from a step. The others can only learn that from them."""
    trial.use_namespaces()
    trial.setup.profile = "delay=200us"
    trial.setup.workload |= {"mix": trial.random.choice(["barrier", "alltoall"]), "block": "1k"}
    trial.start()
    victim, cut = part_the_nodes(trial)
    loss = trial.hit(kind, victim)
    trial.undo(cut, loss.at - cut.at + 0.8)  # Its ranks may outlive its engine, and resend.
    trial.demand(steps_in_doubt(trial.finish(), loss) > 0, "test", "no step was in doubt")


MOMENTS = ["send", "receive", "copy", "being_copied"]
ORIGINALS = fatal.SCENARIOS | harmless.SCENARIOS
SCENARIOS: dict[str, Callable[[Trial], None]] = {
    **{f"bulk_{name}": partial(in_bulk, ORIGINALS[name]) for name in IN_BULK},
    "bulk_withdraw": partial(in_bulk, withdraw),
    **{f"pause_in_{moment}": partial(pause_midway, moment) for moment in MOMENTS},
    **{f"wake_in_{moment}": partial(wake_midway, moment) for moment in MOMENTS},
    **{f"lose_in_{moment}": partial(lose_midway, moment) for moment in MOMENTS},
    "kill_straggler": partial(lose_straggler, "kill_engine"),
    "stop_straggler": partial(lose_straggler, "stop_node"),
    "kill_in_decision": partial(lose_in_decision, "kill_engine"),
    "stop_in_decision": partial(lose_in_decision, "stop_node"),
}
LENDING: dict[str, Callable[[Trial], None]] = {
    **{f"lent_{name}": partial(lent, ORIGINALS[name]) for name in WHILE_LENT},
    **{f"no_rights_{name}": partial(without_rights, ORIGINALS[name]) for name in WITHOUT_RIGHTS},
    **{f"lent_{name}": partial(lent, ORIGINALS[name]) for name in ON_EITHER_PATH},
    **{f"no_rights_{name}": partial(without_rights, ORIGINALS[name]) for name in ON_EITHER_PATH},
}
STREAMING: dict[str, Callable[[Trial], None]] = {
    **{f"ready_{name}": partial(streamed, ORIGINALS[name]) for name in WHILE_STREAMED},
    "pause_in_ready": partial(pause_midway, "ready"),
    "wake_in_ready": partial(wake_midway, "ready"),
    "lose_in_ready": partial(lose_midway, "ready"),
}
