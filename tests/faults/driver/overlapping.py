"""Two and three faults at once, of any kind."""

import time
from collections.abc import Callable
from functools import partial

from checker.ending import TO_BE_HEARD_SECONDS
from checker.faults import Fault
from driver.fatal import PROCESS_FAULTS
from driver.trial import Trial

PAUSES = ["stop_rank", "stop_engine", "stop_node", "cut"]
KINDS = [*PROCESS_FAULTS, "cut", "cut_one_way"]


class Timetable:
    """Begins and ends faults at given times, in seconds from its start."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.actions: list[tuple[float, Callable[[], object]]] = []

    def add(self, at: float, strike: Callable[[], Fault], seconds: float | None = None) -> None:
        struck: list[Fault] = []
        self.actions.append((at, lambda: struck.append(strike())))
        if seconds is not None:
            self.actions.append((at + seconds, lambda: self.trial.undo(struck[0], 0)))

    def play(self) -> None:
        start = time.monotonic()
        for at, action in sorted(self.actions, key=lambda entry: entry[0]):
            time.sleep(max(0.0, start + at - time.monotonic()))
            action()


def overlap(count: int, trial: Trial) -> None:
    """The others follow a fault that ends the job, often just before its alarm or its error."""
    draw = trial.random
    trial.use_namespaces()
    trial.setup.workload["linger"] = 1
    table = Timetable(trial)
    # What is silent for good leaves the most time for the others.
    first = draw.choice([*PAUSES, *PAUSES, *KINDS])
    table.add(0, partial(trial.strike, first, trial.node))
    window = 0.6 if first == "kill_rank" else 4.5
    for _ in range(count - 1):
        kind = draw.choice(KINDS)
        node = trial.node if draw.random() < 0.3 else trial.other_node()
        at = draw.choice([0.01, draw.uniform(0.01, window), draw.uniform(0.55, 0.8) * window])
        passes = not kind.startswith("kill") and draw.random() < 0.6
        seconds = draw.choice([draw.uniform(0.1, 2), 2]) if passes else None
        table.add(at, partial(trial.strike, kind, node), seconds)
    trial.start()
    table.play()
    trial.finish()


def ahead_of_alarm(trial: Trial) -> None:
    """Just before the silence limit, another node stops hearing, or the only witness falls mute."""
    draw = trial.random
    trial.use_namespaces()
    table = Timetable(trial)
    first = draw.choice(["stop_rank", "stop_rank", *PAUSES])
    table.add(0, partial(trial.strike, first, trial.node))
    witness = first == "stop_rank" and draw.random() < 0.6
    second = draw.choice(["stop_engine", "cut", "kill_node" if witness else "cut_one_way"])
    node = trial.node if witness else trial.other_node()
    seconds = None if second == "kill_node" else draw.choice([None, 0.9, 2])
    table.add(draw.uniform(2.6, 2.9), partial(trial.strike, second, node), seconds)
    trial.start()
    table.play()
    trial.finish()


def in_turn(trial: Trial) -> None:
    """Pauses of 2 s, each harmless, that together keep one rank unheard for over 5 s."""
    trial.use_namespaces()
    trial.setup.workload["linger"] = 2
    kinds = ["stop_rank", *trial.random.sample(["stop_engine", "cut"], 2)]
    if trial.random.random() < 0.5:
        kinds = trial.random.choice([["cut", "stop_node", "cut"], ["stop_node", "cut", "cut"]])
    table = Timetable(trial)
    for turn, kind in enumerate(kinds):
        table.add(1.7 * turn, partial(trial.strike, kind, trial.node), 2)
    trial.start()
    table.play()
    trial.finish_in_order()


def outlive(table: Timetable) -> None:
    """The checker would allow an error if a fault had been undone late."""
    table.trial.start()
    table.play()
    run = table.trial.finish_in_order()
    table.trial.demand(run.first_error is None, "P7", "short faults in turn ended the job")


def staggered(trial: Trial) -> None:
    """Pauses of 2 s on three nodes, which overlap. No rank is unheard for longer."""
    trial.use_namespaces()
    table, at = Timetable(trial), 0.0
    for node in trial.random.sample(range(trial.setup.nodes), 3):
        table.add(at, partial(trial.strike, trial.random.choice(PAUSES), node), 2)
        at += trial.random.choice([trial.random.uniform(0, 2), 1.9])
    outlive(table)


def short_respites(trial: Trial) -> None:
    """Four pauses or cuts of one node, with only just time for it to be heard between them."""
    trial.use_namespaces()
    trial.start()
    for _ in range(4):
        trial.undo(trial.strike(trial.random.choice(PAUSES), trial.node), 1.95)
        time.sleep(TO_BE_HEARD_SECONDS)
    trial.finish_in_order()


def mute_then_cut(mix: str, trial: Trial) -> None:
    """Nobody hears one node for 2 s. Just before that ends, another node is cut off for 1.9 s."""
    trial.use_namespaces()
    trial.setup.workload["mix"] = mix
    table = Timetable(trial)
    table.add(0, partial(trial.mute, [trial.node]), 1.98)
    table.add(1.88, partial(trial.strike, "cut", trial.other_node()), 1.9)
    outlive(table)


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    "overlap_two": partial(overlap, 2),
    "overlap_three": partial(overlap, 3),
    "overlap_ahead_of_alarm": ahead_of_alarm,
    "pauses_in_turn": in_turn,
    "pauses_staggered": staggered,
}
# A node that has to wait for a core needs longer to be heard.
ON_IDLE_CORES: dict[str, Callable[[Trial], None]] = {"short_respites": short_respites}
MUTE_THEN_CUT: dict[str, Callable[[Trial], None]] = {
    f"mute_then_cut_{mix}": partial(mute_then_cut, mix) for mix in ("alltoall", "gather")
}
