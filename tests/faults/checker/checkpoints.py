"""P8, on the histories of workload/checkpoints.cpp."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from checker.history import Event, read_events
from checker.run import Violation

# The attempt, by the time at which it began, and the checkpoint's number in it.
Name = tuple[int, int]
NOTHING: Name = (0, 0)


@dataclass
class Life:
    """One process of one attempt."""

    events: list[Event]

    def events_of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["event"] == kind]

    @property
    def rank(self) -> int:
        return int(self.events[0]["rank"])

    @cached_property
    def attempt(self) -> int:
        """0 if it ended before it knew."""
        return next((int(event["attempt"]) for event in self.events_of("attempt")), 0)

    @cached_property
    def saves(self) -> dict[int, Event]:
        return {event["sequence"]: event for event in self.events_of("saving")}

    @cached_property
    def confirmed(self) -> int:
        """The number of its last confirmed checkpoint, or 0."""
        return max((int(event["sequence"]) for event in self.events_of("confirmed")), default=0)

    def __str__(self) -> str:
        return f"rank {self.rank} of attempt {self.attempt}"


@dataclass
class Restarts:
    lives: list[Life]
    skew: float = 0.0

    @cached_property
    def attempts(self) -> dict[int, list[Life]]:
        attempts = defaultdict(list)
        for life in sorted(self.lives, key=lambda life: life.attempt):
            if life.attempt:
                attempts[life.attempt].append(life)
        return dict(attempts)

    @property
    def ranks(self) -> int:
        return int(self.lives[0].events[0]["ranks"])

    def all_of(self, kind: str) -> list[tuple[Life, Event]]:
        return [(life, event) for life in self.lives for event in life.events_of(kind)]

    def __str__(self) -> str:
        count = sum(max(life.confirmed for life in lives) for lives in self.attempts.values())
        return f"{self.ranks} ranks, {len(self.attempts)} attempts, {count} checkpoints"


def name_of(restored: Event) -> Name:
    return restored["attempt"], restored["sequence"]


def read_lives(folder: Path) -> list[Life]:
    return [Life(events) for path in folder.rglob("*.life") if (events := read_events(path))]


def load(folder: Path, skew: float = 0.0) -> Restarts:
    lives = read_lives(folder)
    if not lives:
        raise ValueError(f"{folder} holds no history")
    return Restarts(lives, skew)


def restores_are_whole(run: Restarts) -> Iterator[str]:
    for life, event in run.all_of("not_restored"):
        if not event["untouched"]:
            yield f"a restore that failed changed the arrays of {life}"
    for life, event in run.all_of("went_back"):
        if not event["whole"]:
            yield f"{life} restored wrong bytes from its own checkpoint {event['sequence']}"
    for life, event in run.all_of("restored"):
        attempt, sequence = name_of(event)
        savers = [each for each in run.attempts.get(attempt, []) if sequence in each.saves]
        steps = {each.saves[sequence]["step"] for each in savers} if attempt else {None}
        if not event["whole"]:
            yield f"{life} restored wrong bytes"
        if any(sequence not in each.saves for each in run.attempts.get(attempt, [])):
            yield f"{life} restored {name_of(event)}, which not every rank had saved"
        if steps and steps != {event["step"]}:
            yield f"{life} was told step {event['step']} for a checkpoint of step {steps}"


def restores_agree(run: Restarts) -> Iterator[str]:
    for attempt, lives in run.attempts.items():
        names = {name_of(event) for life in lives for event in life.events_of("restored")}
        if len(names) > 1:
            yield f"the ranks of attempt {attempt} restored different checkpoints: {sorted(names)}"


def restores_are_current(run: Restarts) -> Iterator[str]:
    """By attempt and not by time: a paused rank may hear of a confirmation much later."""
    newest = NOTHING
    for attempt, lives in run.attempts.items():
        restored = [name_of(event) for life in lives for event in life.events_of("restored")]
        if restored and min(restored) < newest:
            yield f"attempt {attempt} restored {min(restored)} after {newest} was confirmed"
        newest = max([newest, *restored, *((attempt, e.confirmed) for e in lives if e.confirmed)])


def confirmed_by_all(run: Restarts) -> Iterator[str]:
    for attempt, lives in run.attempts.items():
        last = max(life.confirmed for life in lives)
        for life in lives:
            if last and last not in life.saves:
                yield f"checkpoint {(attempt, last)} was confirmed without {life}"


def one_attempt_at_a_time(run: Restarts) -> Iterator[str]:
    for attempt, lives in run.attempts.items():
        if len({life.rank for life in lives}) < len(lives):
            yield f"attempt {attempt} had a rank twice"
        successors = (e["at"] for life, e in run.all_of("restored") if life.attempt > attempt)
        replaced = min(successors, default=float("inf")) + run.skew
        for life in lives:
            if life.confirmed and life.saves[life.confirmed]["at"] > replaced:
                yield f"{life} took a checkpoint while a later attempt ran"


RULES = (
    restores_are_whole,
    restores_agree,
    restores_are_current,
    confirmed_by_all,
    one_attempt_at_a_time,
)


def judge(run: Restarts) -> list[Violation]:
    return [Violation("P8", text) for rule in RULES for text in rule(run)]
