"""The histories of one run, arranged for judging."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from checker.faults import Fault
from checker.history import Call, Rank

ERROR_SECONDS = 5.0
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

    @cached_property
    def grave_faults(self) -> list[Fault]:
        """Those that may have ended the job."""
        last = max((rank.calls[-1].end for rank in self.ranks if rank.left), default=float("inf"))
        return [f for f in self.faults if f.may_end_job and f.at < last + self.skew]

    @cached_property
    def doom(self) -> float | None:
        """When the first fault began that the job did not, or must not, outlive."""

        def fatal(fault: Fault) -> bool:
            if self.first_error is None:
                return fault.must_end_job
            soon_after = self.first_error <= fault.at + fault.seconds + ERROR_SECONDS
            return fault.must_end_job or soon_after

        return min((fault.at for fault in self.grave_faults if fatal(fault)), default=None)

    @cached_property
    def faults_at_the_end(self) -> list[Fault]:
        """Those in force while the job was failing, even if harmless by themselves."""
        doom = self.doom
        return [] if doom is None else [f for f in self.faults if f.at + f.seconds > doom]

    def survives(self, rank: Rank) -> bool:
        return not any(f.halts(rank) and f.lasting for f in self.faults)

    def clock_start(self, rank: Rank) -> float:
        """From when a survivor's 5 s are counted.

        A paused engine cannot pass on an alarm, and its ranks must give it the silence limit like
        any other. No pause excuses more than its length, or an error that was overdue already.
        """
        assert self.doom is not None
        start = self.doom
        for fault in sorted(self.faults_at_the_end, key=lambda fault: fault.at):
            if fault.at > start + ERROR_SECONDS:
                break
            if fault.kind.startswith("stop") and rank.node in fault.nodes:
                restart = fault.at + (fault.seconds if fault.halts(rank) else 0)
                start = max(start, min(restart, start + fault.seconds))
        return start

    def in_time(self, rank: Rank) -> list[Fault]:
        """The faults that began while the rank's error could still be on time."""
        due = self.clock_start(rank) + ERROR_SECONDS
        return [fault for fault in self.faults if fault.at <= due]

    def woke(self, rank: Rank) -> float:
        """The end of the rank's last pause that can have delayed its error."""
        return max((f.at + f.seconds for f in self.in_time(rank) if f.halts(rank)), default=0.0)

    def either_woke(self, rank: Rank) -> float:
        """The end of the last time in which the rank and its engine were both paused."""
        faults = self.in_time(rank)
        stops = [f for f in faults if f.kind == "stop_engine" and rank.node in f.nodes]
        overlaps = [
            (max(pause.at, stop.at), min(pause.at + pause.seconds, stop.at + stop.seconds))
            for pause in faults
            if pause.halts(rank)
            for stop in stops
        ]
        return max((end for begin, end in overlaps if begin < end), default=0.0)

    def deadline(self, rank: Rank) -> float:
        """A paused rank cannot return an error, but finds it waiting when it wakes."""
        # Unless its engine is paused too: nothing is noticed until one of the two is awake.
        start = max(self.clock_start(rank), self.either_woke(rank))
        return max(start + ERROR_SECONDS, self.woke(rank) + AT_ONCE_SECONDS) + self.skew
