"""The histories of one run, arranged for judging."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from math import inf
from typing import NamedTuple

from checker.ending import ERROR_SECONDS, Ending
from checker.faults import Fault
from checker.hearing import time_after
from checker.history import MISMATCH, OK, WORLD, Call, Rank

# "At once", for a process that may have to wait for a core.
AT_ONCE_SECONDS = 1.0
# Ranks that wait for a leaver give up after four silence limits, and must be told at once.
STRANDED_SECONDS = 12.0 + AT_ONCE_SECONDS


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

    def decisions(self) -> dict[int, Call]:
        """Successes and mismatches."""
        return {rank: call for rank, call in self.outcome.items() if call.result in (OK, MISMATCH)}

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
        return min((call.end for call in leaves if call.name == "leave"), default=inf)

    @cached_property
    def ending(self) -> Ending:
        last = max((rank.calls[-1].end for rank in self.ranks if rank.left), default=inf)
        return Ending(self.ranks, [fault for fault in self.faults if fault.at < last + self.skew])

    @cached_property
    def doom(self) -> float | None:
        """When that began which ended the job, or had to."""
        if self.first_error is None:
            begins = [fault.at for fault in self.ending.faults if fault.leaves]
            begins += [self.ending.last_heard(rank) for rank in self.ranks]
        else:
            begins = [cause.begin for cause in self.ending.recent_causes]
        return min((begin for begin in begins if begin < inf), default=None)

    @cached_property
    def faults_at_the_end(self) -> list[Fault]:
        """Those in force while the job was failing, even if harmless by themselves."""
        doom = self.doom
        return [] if doom is None else [fault for fault in self.faults if fault.end > doom]

    @cached_property
    def early_leaves(self) -> dict[int, int]:
        """By rank, the step of the world that its leave took the place of."""
        return {
            rank.rank: 1 + max(c.step for c in rank.calls[:index] if c.sequence == WORLD)
            for rank in self.ranks
            for index, call in enumerate(rank.calls)
            if call.name == "leave_early"
        }

    @cached_property
    def stranded_start(self) -> float:
        """5 s before the errors for a leaver are due. A step of the world finds it at once."""
        starts = []
        for fault in (fault for fault in self.faults if fault.leaves):
            starts.append(fault.at + STRANDED_SECONDS - ERROR_SECONDS)
            met = self.steps.get((WORLD, self.early_leaves.get(fault.rank, 0)), Step()).entered
            if len(met) == len(self.ranks) - 1:
                starts.append(max([fault.at, *met.values()]))
        return min(starts, default=inf)

    def survives(self, rank: Rank) -> bool:
        return not any(f.halts(rank) and f.lasting for f in self.faults)

    def due(self, rank: Rank) -> float:
        """5 s after the victim was last heard, not counting time in which nobody here ran."""
        start = min(self.ending.last_heard(rank), self.stranded_start)
        return time_after(start, ERROR_SECONDS, self.ending.unwatched(rank))

    def woke(self, rank: Rank) -> float:
        """The end of the rank's last pause that can have delayed its error."""
        due = self.due(rank)
        return max((f.end for f in self.faults if f.halts(rank) and f.at <= due), default=0.0)

    def deadline(self, rank: Rank) -> float:
        """A paused rank cannot return an error, but finds it waiting when it wakes."""
        return max(self.due(rank), self.woke(rank) + AT_ONCE_SECONDS) + self.skew
