"""What was done to a job, and what the promises make of it."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from checker.history import Rank

# A pause or cut of 2 s must be ridden out. The margin covers the time that injecting it takes.
HARMLESS_SECONDS = 2.25
# The silence limit is "about 3 s": between these two, either outcome is right.
FATAL_SECONDS = 4.0

RANK_FAULTS = {
    "kill_rank": "rank_died",
    "exit": "rank_died",
    "stop_rank": "rank_silent",
    "abort": "rank_aborted",
    "throw": "rank_aborted",
}
ENGINE_FAULTS = {"kill_engine", "stop_engine"}
# A node's processes do not all go in the same instant, so one of its ranks may be noticed first.
NODE_FAULTS = {"kill_node": "rank_died", "destroy_node": "rank_died", "stop_node": "rank_silent"}
CUTS = {"cut", "cut_one_way", "drop_large"}


@dataclass
class Fault:
    kind: str
    at: float  # Nothing was done before this time.
    until: float | None = None  # When it had been undone.
    done: float | None = None  # When it was certainly in force.
    rank: int | None = None
    nodes: list[int] = field(default_factory=list)
    peers: list[int] = field(default_factory=list)  # The far end of a cut. Empty: all others.

    def __post_init__(self) -> None:
        if self.kind not in {*RANK_FAULTS, *ENGINE_FAULTS, *NODE_FAULTS, *CUTS}:
            raise ValueError(f"unknown kind of fault: {self.kind}")
        if self.kind in RANK_FAULTS and self.rank is None:
            raise ValueError(f'{self.kind} needs "rank"')
        if self.kind not in RANK_FAULTS and not self.nodes:
            raise ValueError(f'{self.kind} needs "nodes"')

    @property
    def seconds(self) -> float:
        undone = self.kind.startswith("stop") or self.kind in CUTS
        return self.until - self.at if undone and self.until is not None else float("inf")

    @property
    def may_end_job(self) -> bool:
        return self.seconds > HARMLESS_SECONDS

    @property
    def must_end_job(self) -> bool:
        return self.seconds >= FATAL_SECONDS

    def halts(self, rank: Rank) -> bool:
        """Whether the rank's own process was ended or paused."""
        if self.kind in NODE_FAULTS:
            return rank.node in self.nodes
        return self.kind in RANK_FAULTS and self.kind != "abort" and rank.rank == self.rank

    def deafens(self, rank: Rank) -> bool:
        """Whether P6 lets the rank differ from the others on the step in flight."""
        return self.halts(rank) or rank.node in self.nodes or rank.node in self.peers

    def explains(self, observer: Rank, code: str, rank: int, node: int, rank_node: int) -> bool:
        """Whether an error with this code, rank and node is a true account of the fault.

        `rank_node` is where the named rank really ran, or -1 if its history is lost.
        """
        if self.kind in RANK_FAULTS:
            return code == RANK_FAULTS[self.kind] and rank == self.rank
        inside = observer.node in self.nodes
        if self.kind in CUTS:
            if code != "node_silent":
                return False
            if self.peers:
                return node in self.nodes or node in self.peers
            # Where some packets pass, so can the other side's alarm, which names the near end.
            return self.kind != "cut" or inside or node in self.nodes
        if code == NODE_FAULTS.get(self.kind):
            return rank_node in self.nodes or rank_node == -1
        if code in ("engine_lost", "node_silent"):
            # A node that wakes finds that all the others have gone.
            return node in self.nodes or (inside and code == "node_silent")
        return False

    def to_json(self) -> str:
        return json.dumps({k: v for k, v in asdict(self).items() if v is not None and v != []})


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
