"""Who heard whom, worked out from the faults.

A node has heard a rank as of time t if that rank and its engine ran at t, had not halted, could
themselves hear some other node, and running engines and working links have led from there to the
node since.
"""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from math import inf
from typing import NamedTuple

from checker.faults import Fault
from checker.history import Rank

Interval = tuple[float, float]


class Span(NamedTuple):
    """When a fault is taken to be in force."""

    begin: float
    end: float
    fault: Fault


class Subject(NamedTuple):
    """A rank that a fault struck by itself, or with no rank, all the others of its node."""

    node: int
    rank: int | None = None


class Gap(NamedTuple):
    """Until `end`, the observer had heard the subject only as of `begin`."""

    observer: int
    subject: Subject
    begin: float
    end: float


def time_after(begin: float, seconds: float, breaks: Iterable[Interval]) -> float:
    """When that many seconds have passed outside the breaks."""
    for start, end in sorted(breaks):
        if start >= begin + seconds:
            break
        if end > begin:
            seconds -= max(0.0, start - begin)
            begin = end
    return begin + seconds


class Phase:
    """A time in which no fault begins or ends, and no node halts."""

    def __init__(self, nodes: int, faults: list[Fault], halted: set[int]) -> None:
        self.faults = faults
        self.running = set(range(nodes)) - halted - {n for f in faults for n in f.stopped_engines}
        self.sources = [
            {s for s in self.running - {node} if not any(f.drops_all(s, node) for f in faults)}
            for node in range(nodes)
        ]

    def listens(self, node: int) -> bool:
        return node in self.running and (bool(self.sources[node]) or len(self.sources) == 1)

    def speaks(self, subject: Subject) -> bool:
        return self.listens(subject.node) and not any(f.silences(*subject) for f in self.faults)

    def upstream(self, node: int) -> frozenset[int]:
        """The node, and those from which running engines and working links lead to it."""
        found, fresh = {node}, {node} & self.running
        while fresh:
            fresh = set().union(*(self.sources[each] for each in fresh)) - found
            found |= fresh
        return frozenset(found)


class Hearing:
    """`halts` says from when each of its nodes is taken to have halted."""

    def __init__(
        self, nodes: int, ranks: list[Rank], spans: list[Span], halts: dict[int, float]
    ) -> None:
        self.nodes = range(nodes)
        struck = {span.fault.rank for span in spans}
        self.subjects = [Subject(node) for node in self.nodes]
        self.subjects += [Subject(rank.node, rank.rank) for rank in ranks if rank.rank in struck]
        times = {inf, *halts.values(), *(time for span in spans for time in span[:2])}
        self.phases: dict[Interval, Phase] = {}
        for begin, end in pairwise(sorted(times)):
            faults = [span.fault for span in spans if span.begin <= begin < span.end]
            halted = {node for node, time in halts.items() if time <= begin}
            self.phases[begin, end] = Phase(nodes, faults, halted)

    def deaf_times(self, node: int) -> list[Interval]:
        return [interval for interval, phase in self.phases.items() if not phase.listens(node)]

    def gaps(self) -> Iterator[Gap]:
        if not self.phases:
            return
        start = min(self.phases)[0]
        heard = [[start] * len(self.subjects) for _ in self.nodes]
        for (begin, end), phase in self.phases.items():
            before, heard = heard, self.pass_on(heard, phase, end)
            yield from self.closed_gaps(before, heard, begin)
        yield from self.closed_gaps(heard, [[inf] * len(self.subjects) for _ in self.nodes], inf)

    def pass_on(self, heard: list[list[float]], phase: Phase, end: float) -> list[list[float]]:
        """As of when each node has heard each subject at the end of the phase."""
        known = [list(row) for row in heard]
        for index, subject in enumerate(self.subjects):
            if phase.speaks(subject):
                known[subject.node][index] = end
        upstreams = [phase.upstream(node) for node in self.nodes]
        newest = {
            nodes: [max(column) for column in zip(*(known[node] for node in nodes))]
            for nodes in set(upstreams)
        }
        return [newest[nodes] for nodes in upstreams]

    def closed_gaps(
        self, before: list[list[float]], after: list[list[float]], now: float
    ) -> Iterator[Gap]:
        for index, subject in enumerate(self.subjects):
            old, new = (self.as_judged([r[index] for r in h], subject) for h in (before, after))
            for node in self.nodes:
                if old[node] < min(new[node], now):
                    yield Gap(node, subject, old[node], now)

    def as_judged(self, heard: list[float], subject: Subject) -> list[float]:
        """A rank that no other node hears is unheard, also to the survivors on its own node."""
        home = subject.node
        heard[home] = max(heard[:home] + heard[home + 1:], default=heard[home])
        return heard
