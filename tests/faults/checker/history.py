"""Reads what workload/history.cpp wrote. Times are seconds on the wall clock."""

import json
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

RECORD = struct.Struct("<IBBxxIIqIIQ")
WORLD = 1  # The sequence of the world's steps.
OK, MISMATCH, FIRST_FATAL, UNFINISHED = 0, 2, 4, 255

Event = dict[str, Any]


class Call(NamedTuple):
    serial: int
    name: str
    result: int
    sequence: int  # The team or plan. 0 outside a collective.
    step: int
    begin: float
    end: float
    compared_bytes: int = 0
    value: int = 0

    @property
    def succeeded(self) -> bool:
        return self.result == OK

    @property
    def failed(self) -> bool:
        """With an error that ends the job."""
        return FIRST_FATAL <= self.result < UNFINISHED

    def __str__(self) -> str:
        step = f", step {self.step} of sequence {self.sequence:#x}" if self.sequence else ""
        return f"{self.name} (call {self.serial}{step})"


@dataclass
class Rank:
    rank: int
    node: int
    job_size: int
    calls: list[Call] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)

    def events_of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["event"] == kind]

    @cached_property
    def first_failure(self) -> Call | None:
        return next((call for call in self.calls if call.failed), None)

    @property
    def agreed(self) -> bool:
        """Whether an error said that its verdict was agreed."""
        return any(error["agreed"] for error in self.events_of("error"))

    @property
    def wrapped(self) -> bool:
        """Whether the oldest calls were overwritten."""
        return bool(self.calls) and self.calls[0].serial > 1

    @property
    def left(self) -> bool:
        """Whether it stayed to the job's orderly end."""
        return any(call.name == "leave" and call.succeeded for call in self.calls[-2:])

    def __str__(self) -> str:
        return f"rank {self.rank}"


def read_events(path: Path) -> list[Event]:
    # A kill can leave the last line without its end.
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_records(path: Path) -> Iterator[tuple[Any, ...]]:
    data = path.read_bytes()
    return RECORD.iter_unpack(data[: len(data) - len(data) % RECORD.size])


def read_calls(path: Path, names: list[str]) -> list[Call]:
    records = sorted(read_records(path))
    return [
        Call(serial, names[name], result, sequence, step, begin / 1e6, (begin + took) / 1e6, *rest)
        for serial, name, result, sequence, step, begin, took, *rest in records
    ]


def last_step(path: Path) -> int:
    """The newest step in the calls of a rank that may still run, and has one sequence only."""
    return int(max(read_records(path))[4])


def read_ranks(folder: Path) -> list[Rank]:
    """Every history in the folder or below it."""
    ranks: dict[int, Rank] = {}
    for path in folder.rglob("*.events"):
        events = read_events(path)
        if not events:
            continue
        start = events[0]
        if start["rank"] in ranks:
            raise ValueError(f"{folder} holds two histories of rank {start['rank']}")
        names = [event["name"] for event in events if event["event"] == "name"]
        calls = read_calls(path.with_suffix(".calls"), names)
        ranks[start["rank"]] = Rank(start["rank"], start["node"], start["ranks"], calls, events)
    if not ranks:
        raise ValueError(f"{folder} holds no history")
    return [ranks[rank] for rank in sorted(ranks)]
