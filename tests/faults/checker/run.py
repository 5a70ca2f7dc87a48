"""The histories of one run, arranged for judging."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from checker.faults import SUSPENSION, Fault
from checker.history import Call, Rank
from checker.silence import Continues, Silence, possibly, silences, surely

ERROR_SECONDS = 5.0
# A rank that leaves too early is still heard. Those who wait for it must still be told.
STRANDED_SECONDS = 15.0
# "At once", for a process that may have to wait for a core.
AT_ONCE_SECONDS = 1.0


class Violation(NamedTuple):
    promise: str
    text: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.text}"


@dataclass
class Step:
    """One step of a team or plan, by rank."""

    entered: dict[int, float] = field(default_factory=dict)
    outcome: dict[int, Call] = field(default_factory=dict)

    def successes(self) -> dict[int, Call]:
        return {rank: call for rank, call in self.outcome.items() if call.succeeded}

    def failures(self) -> dict[int, Call]:
        return {rank: call for rank, call in self.outcome.items() if call.failed}


@dataclass
class Run:
    ranks: list[Rank]
    faults: list[Fault]
    skew: float = 0.0  # How far apart any two clocks may be.

    @cached_property
    def by_number(self) -> dict[int, Rank]:
        return {rank.rank: rank for rank in self.ranks}

    @cached_property
    def steps(self) -> dict[tuple[int, int], Step]:
        steps: dict[tuple[int, int], Step] = defaultdict(Step)
        for rank in self.ranks:
            for call in rank.calls:
                if call.sequence == 0:
                    continue
                step = steps[call.sequence, call.step]
                if call.name not in ("wait", "test"):
                    step.entered[rank.rank] = call.begin
                if call.name != "start" or not call.succeeded:
                    step.outcome[rank.rank] = call
        return dict(steps)

    @cached_property
    def members(self) -> dict[int, list[Rank]]:
        members = defaultdict(list)
        for rank in self.ranks:
            for event in rank.events_of("member"):
                members[event["sequence"]].append(rank)
        return members

    @cached_property
    def first_error(self) -> float | None:
        return min((r.first_failure.end for r in self.ranks if r.first_failure), default=None)

    @cached_property
    def first_exit(self) -> float:
        """When the first rank had left the job in order."""
        leaves = (call for rank in self.ranks if rank.left for call in rank.calls[-2:])
        return min((call.end for call in leaves if call.name == "leave"), default=float("inf"))

    def grave_silences(self, continues: Continues) -> list[Silence]:
        """Those that may have ended the job."""
        last = max((rank.calls[-1].end for rank in self.ranks if rank.left), default=float("inf"))
        faults = [f for f in self.faults if f.at < last + self.skew and f.kind != SUSPENSION]
        return [each for each in silences(faults, self.ranks, continues) if each.may_end_job]

    @cached_property
    def grave_faults(self) -> list[Fault]:
        return [fault for silence in self.grave_silences(possibly) for fault in silence.faults]

    @property
    def only_left(self) -> bool:
        return {fault.kind for fault in self.grave_faults} == {"leave"}

    def ended_job(self, silence: Silence) -> bool:
        return self.first_error is not None and self.first_error <= silence.end + ERROR_SECONDS

    @cached_property
    def last_heard(self) -> float | None:
        """By then a rank had certainly begun the silence that ended the job, or had to."""
        grave = self.grave_silences(surely)
        return min((s.begin for s in grave if s.must_end_job or self.ended_job(s)), default=None)

    @cached_property
    def doom(self) -> float | None:
        """Before then nothing had happened that explains an error."""
        begins = [s.begin for s in self.grave_silences(possibly) if self.ended_job(s)]
        return min(begins + ([] if self.last_heard is None else [self.last_heard]), default=None)

    @cached_property
    def faults_at_the_end(self) -> list[Fault]:
        """Those in force while the job was failing, even if harmless by themselves."""
        doom = self.doom
        return [] if doom is None else [f for f in self.faults if f.at + f.seconds > doom]

    def survives(self, rank: Rank) -> bool:
        return not any(f.halts(rank) and f.lasting for f in self.faults)

    def unwatched(self, rank: Rank) -> list[tuple[float, float]]:
        """The times in which neither the rank nor its engine ran, in order."""
        stops = [f for f in self.faults if f.kind.startswith("stop")]
        return sorted(
            (max(pause.at, stop.at), min(pause.at + pause.seconds, stop.at + stop.seconds))
            for pause in stops
            if pause.halts(rank)
            for stop in stops
            if rank.node in stop.nodes
        )

    def clock_start(self, rank: Rank) -> float:
        """When the victim was last heard, plus the time for which nobody here could watch it."""
        assert self.doom is not None
        start = counted = self.doom if self.last_heard is None else self.last_heard
        for begin, end in self.unwatched(rank):
            if begin <= start + ERROR_SECONDS and end > max(begin, counted):
                start += end - max(begin, counted)
                counted = end
        return start

    def woke(self, rank: Rank) -> float:
        """The end of the rank's last pause that can have delayed its error."""
        due = self.clock_start(rank) + ERROR_SECONDS
        pauses = (f for f in self.faults if f.halts(rank) and f.at <= due)
        return max((pause.at + pause.seconds for pause in pauses), default=0.0)

    def deadline(self, rank: Rank) -> float:
        """A paused rank cannot return an error, but finds it waiting when it wakes."""
        due = self.clock_start(rank) + (STRANDED_SECONDS if self.only_left else ERROR_SECONDS)
        return max(due, self.woke(rank) + AT_ONCE_SECONDS) + self.skew
