"""How long ranks went unheard. Faults that keep one rank silent in turn add up."""

from collections.abc import Callable
from dataclasses import dataclass

from checker.faults import FATAL_SECONDS, HARMLESS_SECONDS, RANK_FAULTS, Fault
from checker.history import Rank

# A shorter gap between two faults may fall between two signs of life.
UNNOTICED_GAP_SECONDS = 0.3
# A smaller overlap may be no overlap: undoing a fault takes time too.
SURE_OVERLAP_SECONDS = 0.05

# Whether the second fault goes on with the rank's silence from the first.
Continues = Callable[[Fault, Fault, Rank], bool]


@dataclass
class Silence:
    """A fault, after all those that led up to it."""

    faults: list[Fault]

    @property
    def begin(self) -> float:
        return self.faults[0].at

    @property
    def end(self) -> float:
        return self.faults[-1].at + self.faults[-1].seconds

    @property
    def may_end_job(self) -> bool:
        return self.end - self.begin > HARMLESS_SECONDS

    @property
    def must_end_job(self) -> bool:
        return self.end - self.begin >= FATAL_SECONDS


def possibly(first: Fault, second: Fault, rank: Rank) -> bool:
    both = all(fault.halts(rank) or fault.deafens(rank) for fault in (first, second))
    return both and second.at <= first.at + first.seconds + UNNOTICED_GAP_SECONDS


def surely(first: Fault, second: Fault, rank: Rank) -> bool:
    # An engine that is heard again reports the rank's last sign of life from before its pause.
    if second.kind in RANK_FAULTS and not first.halts(rank):
        return False
    overlap = first.at + first.seconds - (second.done or second.at)
    return first.mutes(rank) and second.mutes(rank) and overlap >= SURE_OVERLAP_SECONDS


def silences(faults: list[Fault], ranks: list[Rank], continues: Continues) -> list[Silence]:
    """For each fault, the longest silence that ends with it."""
    longest: list[Silence] = []
    for fault in sorted(faults, key=lambda fault: fault.at):
        before = [
            silence.faults
            for silence in longest
            if any(
                continues(silence.faults[-1], fault, rank)
                and all(each.halts(rank) or each.deafens(rank) for each in silence.faults)
                for rank in ranks
            )
        ]
        longest.append(Silence([*min(before, key=lambda chain: chain[0].at, default=[]), fault]))
    return longest
