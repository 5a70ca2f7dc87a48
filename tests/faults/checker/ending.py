"""What may end a job (P7), and by when its errors are then due (P4)."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from math import inf
from typing import NamedTuple

from checker.faults import Fault
from checker.hearing import Gap, Hearing, Interval, Phase, Span, Subject, time_after
from checker.history import Rank

# The limits that the promises state.
PATIENCE_SECONDS = 2.0
LONE_FAULT_SECONDS = 4.0
UNHEARD_SECONDS = 4.6
ERROR_SECONDS = 5.0
# Injecting and undoing a fault of 2 s takes time, which must not allow an error.
HARMLESS_SECONDS = 2.25

# What a history does not show. A sign of life takes time to be sent and to arrive.
TO_BE_HEARD_SECONDS = 0.1
# A connection that waits asks four times a second, so it may miss a shorter life of its link.
TO_BE_PROBED_SECONDS = 0.3
# Processes run and packets pass shortly before `until` is noted.
UNDOING_SECONDS = 0.05
# A node halts, and its ranks get their error once the verdict has settled.
SETTLING_SECONDS = 0.5


class Cause(NamedTuple):
    """Something that allows an error, from `ripe` until 5 s after its end."""

    begin: float
    ripe: float
    end: float
    subject: Subject | None = None


@dataclass
class Ending:
    """An error must be allowed by the faults at their longest, and is due by their shortest."""

    ranks: list[Rank]
    faults: list[Fault]

    @property
    def nodes(self) -> int:
        return int(self.ranks[0].events[0]["nodes"])

    @cached_property
    def errors(self) -> dict[int, float]:
        """The first on each node, which had halted by then."""
        errors: dict[int, float] = {}
        for rank in self.ranks:
            if rank.first_failure:
                errors[rank.node] = min(errors.get(rank.node, inf), rank.first_failure.end)
        return errors

    @cached_property
    def longest_spans(self) -> list[Span]:
        return [Span(f.at, f.end + TO_BE_HEARD_SECONDS, f) for f in self.faults]

    @cached_property
    def causes(self) -> list[Cause]:
        crashes = [Cause(f.at, f.at, inf) for f in self.faults if f.crashes or f.leaves]
        return [*crashes, *self.long_gaps(), *self.dead_links()]

    def long_gaps(self) -> set[Cause]:
        """While a node hears nobody, the gap is its own: two harmless faults in turn stay so."""
        hearing = Hearing(self.nodes, self.ranks, self.longest_spans, {})
        deaf = [hearing.deaf_times(node) for node in range(self.nodes)]
        causes = set()
        for observer, subject, begin, end in hearing.gaps():
            paused = [s[:2] for s in self.longest_spans if s.fault.pauses_node(observer)]
            absent = paused if subject.node == observer else deaf[observer]
            for limit, breaks in ((HARMLESS_SECONDS, absent), (LONE_FAULT_SECONDS, paused)):
                if time_after(begin, limit + TO_BE_HEARD_SECONDS, breaks) < end:
                    ripe = time_after(begin, PATIENCE_SECONDS, paused)
                    causes.add(Cause(begin, ripe, end - TO_BE_HEARD_SECONDS, subject))
        return causes

    def dead_links(self) -> Iterator[Cause]:
        """Cuts of one link that follow each other add up, in either direction."""
        links: dict[frozenset[int], list[Interval]] = defaultdict(list)
        for fault in sorted(self.faults, key=lambda fault: fault.at):
            if not fault.spares_a_path(self.nodes):
                continue
            for link in product(fault.nodes, fault.far_end(self.nodes)):
                outages, begin, end = links[frozenset(link)], fault.at, fault.end
                if outages and begin <= outages[-1][1] + TO_BE_PROBED_SECONDS:
                    begin, before = outages.pop()
                    end = max(end, before)
                outages.append((begin, end))
        for begin, end in {outage for outages in links.values() for outage in outages}:
            if end - begin > HARMLESS_SECONDS:
                yield Cause(begin, begin + PATIENCE_SECONDS, end)

    @cached_property
    def recent_causes(self) -> list[Cause]:
        """Those that can have led to the first error."""
        first = min(self.errors.values(), default=None)
        return [c for c in self.causes if first is not None and first <= c.end + ERROR_SECONDS]

    @cached_property
    def first_halt(self) -> float:
        ripe = min((cause.ripe for cause in self.recent_causes), default=-inf)
        return max(ripe, min(self.errors.values(), default=inf) - SETTLING_SECONDS)

    def is_grave(self, fault: Fault) -> bool:
        """Whether it is a cause, or struck one whom the job missed."""
        if fault.seconds > HARMLESS_SECONDS:
            return True
        return any(
            cause.begin < fault.end
            and fault.at < cause.end
            and (fault.strikes(*cause.subject) if cause.subject else bool(fault.peers))
            for cause in self.causes
        )

    @cached_property
    def possible_gaps(self) -> list[Gap]:
        halts = {node: time - SETTLING_SECONDS for node, time in self.errors.items()}
        return list(Hearing(self.nodes, self.ranks, self.longest_spans, halts).gaps())

    def missed(self, observers: set[int], node: int, by: float, or_a_rank: bool) -> bool:
        """Whether one of them can have missed the node, or a rank of it, for over 2 s."""
        return any(
            gap.observer in observers and min(gap.end, by) - gap.begin > PATIENCE_SECONDS
            for gap in self.possible_gaps
            if gap.subject.node == node and (or_a_rank or gap.subject.rank is None)
        )

    @cached_property
    def certain_gaps(self) -> dict[int, set[Interval]]:
        """By observer. One that began with a fault counts from before that was injected."""
        spans = [Span(f.done or f.at, f.end - UNDOING_SECONDS, f) for f in self.faults]
        spans = [span for span in spans if span.begin < span.end and not span.fault.leaves]
        injected = {span.begin: span.fault.at for span in spans}
        gaps = defaultdict(set)
        for gap in Hearing(self.nodes, self.ranks, spans, self.errors).gaps():
            gaps[gap.observer].add((injected.get(gap.begin, gap.begin), gap.end))
        return gaps

    def first_stuck(self, fault: Fault) -> float:
        """When the first call began that failed, whose step did, or that outlasted the fault.

        A call that succeeds while the link is dead has not needed it, however long it took.
        """
        failures = [rank.first_failure for rank in self.ranks if rank.first_failure]
        steps = {(call.sequence, call.step) for call in failures if call.sequence}
        calls = [call for rank in self.ranks for call in rank.calls]
        starts = [call for call in calls if (call.sequence, call.step) in steps]
        held = [call for call in calls if call.begin < fault.end <= call.end]
        return min((call.begin for call in failures + starts + held), default=-inf)

    @cached_property
    def all_waiting(self) -> float:
        """When the last rank entered the call that failed. A sender that waits longer is late."""
        entries = (rank.first_failure.begin for rank in self.ranks if rank.first_failure)
        return max(entries, default=inf)

    @cached_property
    def bypassed_links(self) -> list[Fault]:
        """The dead links, unless together they cut a node off."""
        links = [fault for fault in self.faults if fault.spares_a_path(self.nodes)]
        phase = Phase(self.nodes, links, set())
        connected = all(len(phase.upstream(node)) == self.nodes for node in range(self.nodes))
        return links if connected else []

    @cached_property
    def lone_starts(self) -> list[float]:
        """From each, nothing else was wrong for 5 s, and one fault ended the job or had to.

        That includes a dead link from its first loss, since the workload soon needs every link.
        Large datagrams it needs only now and then. One dead link puts off no error for another.
        """
        starts = []
        first_error = min(self.errors.values(), default=inf)
        for fault in self.faults:
            if fault.leaves or all(map(fault.pauses_node, range(self.nodes))):
                continue
            alike = self.bypassed_links if fault in self.bypassed_links else []
            others = sorted((f.at, f.end) for f in self.faults if f is not fault and f not in alike)
            start = max(fault.at, min(fault.first_drop or -inf, self.all_waiting))
            if fault.kind == "drop_large":
                start = max(start, self.first_stuck(fault))
            for begin, end in others:
                if begin < start + ERROR_SECONDS:
                    start = max(start, end)
            ended_job = start <= first_error < inf and first_error <= fault.end + ERROR_SECONDS
            alone = ended_job and not any(start < at < first_error for at, _ in others)
            seconds = fault.end - start if start < inf else 0
            if seconds >= LONE_FAULT_SECONDS or (alone and seconds > HARMLESS_SECONDS):
                starts.append(start)
        return starts

    def unwatched(self, rank: Rank) -> list[Interval]:
        """The times in which neither the rank nor its engine ran."""
        pauses = [fault for fault in self.faults if fault.pauses]
        both = (
            (max(pause.at, stop.at), min(pause.end, stop.end))
            for pause in pauses
            if pause.halts(rank)
            for stop in pauses
            if rank.node in stop.nodes
        )
        return [(begin, end) for begin, end in both if begin < end]

    def last_heard(self, rank: Rank) -> float:
        """When the first silence began that owes the rank an error, or infinity."""
        breaks = self.unwatched(rank)
        starts = [
            begin
            for begin, end in self.certain_gaps[rank.node]
            if time_after(begin, UNHEARD_SECONDS, breaks) <= end
        ]
        return min(starts + self.lone_starts, default=inf)
