"""What was done to a job."""

import json
from dataclasses import asdict, dataclass, field
from math import inf
from pathlib import Path
from typing import NamedTuple

from checker.history import Rank

RANK_FAULTS = {
    "kill_rank": "rank_died",
    "exit": "rank_died",
    "stop_rank": "rank_silent",
    "abort": "rank_aborted",
    "throw": "rank_aborted",
    "leave": "rank_aborted",
}
STAYS = {"abort", "leave"}  # The rank lives on, and is owed its error.
ENGINE_FAULTS = {"kill_engine", "stop_engine", "stop_lane"}
# A node's processes do not all go in the same instant, so one of its ranks may be noticed first.
NODE_FAULTS = {"kill_node": "rank_died", "destroy_node": "rank_died", "stop_node": "rank_silent"}
CUTS = {"cut", "cut_one_way", "drop_large"}
# All processes of the job are stopped, so nobody is there to miss them.
SUSPENSION = "stop_job"


class Blame(NamedTuple):
    """What an error says."""

    code: str
    rank: int
    node: int
    nodes_in_message: set[int]
    ranks_in_message: set[int]
    home: int | None  # Where the named rank really ran, if it has a history.


@dataclass
class Fault:
    kind: str
    at: float  # Nothing was done before this time.
    until: float | None = None  # When it had been undone.
    done: float | None = None  # When it was certainly in force.
    rank: int | None = None
    nodes: list[int] = field(default_factory=list)
    peers: list[int] = field(default_factory=list)  # The far end of a cut. Empty: all others.
    inward: bool = False  # A one-way cut drops what the nodes would get, not what they send.
    first_drop: float | None = None  # Heartbeats aside. No call has needed the link before.

    def __post_init__(self) -> None:
        if self.kind not in {*RANK_FAULTS, *ENGINE_FAULTS, *NODE_FAULTS, *CUTS, SUSPENSION}:
            raise ValueError(f"unknown kind of fault: {self.kind}")
        if self.kind in RANK_FAULTS and self.rank is None:
            raise ValueError(f'{self.kind} needs "rank"')
        if self.kind not in RANK_FAULTS and not self.nodes:
            raise ValueError(f'{self.kind} needs "nodes"')

    @property
    def pauses(self) -> bool:
        return self.kind.startswith("stop")

    @property
    def leaves(self) -> bool:
        """A rank that leaves too early is still heard."""
        return self.kind == "leave"

    @property
    def crashes(self) -> bool:
        """An abort or exit counts as a crash."""
        return not (self.pauses or self.leaves or self.kind in CUTS)

    @property
    def end(self) -> float:
        return inf if self.until is None or self.crashes or self.leaves else self.until

    @property
    def seconds(self) -> float:
        return self.end - self.at

    @property
    def lasting(self) -> bool:
        return self.end == inf

    @property
    def stopped_engines(self) -> list[int]:
        return [] if self.kind in CUTS or self.kind == "stop_lane" else self.nodes

    def pauses_node(self, node: int) -> bool:
        return self.kind in ("stop_node", SUSPENSION) and node in self.nodes

    def strikes(self, node: int, rank: int | None) -> bool:
        return node in self.nodes or (rank is not None and rank == self.rank)

    def silences(self, node: int, rank: int | None) -> bool:
        """Whether it stops the rank, its engine or a lane."""
        return self.kind not in CUTS and self.strikes(node, rank)

    def far_end(self, nodes: int) -> set[int]:
        return set(self.peers or range(nodes)) - set(self.nodes)

    def drops_all(self, source: int, target: int) -> bool:
        def crosses(near: int, far: int) -> bool:
            is_far = far in self.peers if self.peers else far not in self.nodes
            return near in self.nodes and is_far

        if self.kind == "cut_one_way":
            return crosses(target, source) if self.inward else crosses(source, target)
        return self.kind == "cut" and (crosses(source, target) or crosses(target, source))

    def spares_a_path(self, nodes: int) -> bool:
        """Whether it kills links whose ends still hear each other, in small packets or by relay."""
        spared = nodes - len(self.nodes) - len(self.far_end(nodes))
        return self.kind == "drop_large" or (self.kind in CUTS and spared > 0)

    def halts(self, rank: Rank) -> bool:
        """Whether the rank's own process was ended or paused."""
        if self.kind in NODE_FAULTS or self.kind == SUSPENSION:
            return rank.node in self.nodes
        return self.kind in RANK_FAULTS and self.kind not in STAYS and rank.rank == self.rank

    def touches(self, node: int) -> bool:
        """Whether the node's engine may miss the verdict. A paused rank's engine does not."""
        return node in self.nodes or node in self.peers

    def explains(self, observer: Rank, blame: Blame) -> bool:
        """Whether the error that the observer got is a true account of the fault."""
        if self.kind == "leave":
            return blame.code == "rank_aborted" and self.rank in blame.ranks_in_message
        if self.kind in RANK_FAULTS:
            named = blame.rank == self.rank and blame.home in (blame.node, None)
            return blame.code == RANK_FAULTS[self.kind] and named
        inside = observer.node in self.nodes
        if self.kind in CUTS:
            return blame.code == "node_silent" and self.cut_explains(inside, blame)
        if blame.code == NODE_FAULTS.get(self.kind):
            lost = blame.home is None and self.kind == "destroy_node"
            return blame.node in self.nodes and (blame.home == blame.node or lost)
        if blame.code == "engine_lost":
            return inside and blame.node == observer.node
        # A node that wakes finds that all the others have gone.
        woke = inside and not self.lasting
        return blame.code == "node_silent" and (blame.node in self.nodes or woke)

    def cut_explains(self, inside: bool, blame: Blame) -> bool:
        """The error names both ends of a path that was cut, or one end that hears nobody."""
        near = blame.nodes_in_message & set(self.nodes)
        far = blame.nodes_in_message - near
        if self.peers and not far <= set(self.peers):
            return False
        if len(blame.nodes_in_message) == 1:
            return bool(near or self.peers) or (inside and len(self.nodes) > 1)
        # Where some packets pass, so can the other side's alarm, which blames this side.
        leaks = self.kind != "cut" or bool(self.peers)
        return bool(near and far) and (leaks or inside or blame.node in near)

    def to_json(self) -> str:
        return json.dumps({k: v for k, v in asdict(self).items() if v not in (None, [])})


def read_faults(path: Path) -> list[Fault]:
    """One JSON object a line, with the fields of Fault."""
    try:
        return [Fault(**json.loads(line)) for line in path.read_text().splitlines() if line.strip()]
    except (TypeError, ValueError) as error:
        raise ValueError(f"{path}: {error}") from error


def own_faults(ranks: list[Rank]) -> list[Fault]:
    """The faults that ranks committed themselves."""
    return [
        Fault(act["kind"], act["at"], done=act["at"], rank=rank.rank)
        for rank in ranks
        for act in rank.events_of("act")
        if act["kind"] in RANK_FAULTS
    ]
