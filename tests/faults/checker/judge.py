"""Applies every rule to a run, and sums the run up."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from checker import agreement, data, failure
from checker.faults import Fault, own_faults
from checker.history import read_ranks
from checker.run import Run, Violation

RULES = (
    data.comparisons,
    data.same_bits,
    data.tickets,
    failure.histories_present,
    failure.no_false_error,
    failure.error_in_time,
    failure.later_calls_fail,
    failure.error_names_cause,
    agreement.all_entered,
    agreement.all_alive,
    agreement.all_landed,
    agreement.same_verdict,
    agreement.agreed_verdict,
    agreement.same_step_number,
)


@dataclass
class Summary:
    ranks: int
    calls: int
    steps: int  # That succeeded somewhere.
    compared_bytes: int
    slowest_error: float | None  # Seconds after the fault.
    split_steps: int  # That succeeded on some ranks and failed on others.
    warned: int  # Survivors that had an error.
    agreed: int  # Those of them whose verdict was agreed.

    def __str__(self) -> str:
        text = (
            f"{self.ranks} ranks, {self.calls} calls, {self.steps} steps, "
            f"{self.compared_bytes / 2**20:.0f} MiB compared, "
        )
        if self.slowest_error is None:
            return text + "no error"
        split = f", split verdict on {self.split_steps} steps" if self.split_steps else ""
        text += f"{self.agreed} of {self.warned} survivors agreed, "
        return text + f"slowest error after {self.slowest_error:.2f} s{split}"


def load(folder: Path, faults: list[Fault], skew: float = 0.0) -> Run:
    ranks = read_ranks(folder)
    return Run(ranks, faults + own_faults(ranks), skew)


def judge(run: Run) -> list[Violation]:
    return [violation for rule in RULES for violation in rule(run)]


def summarize(run: Run) -> Summary:
    warned = [r for r in run.ranks if run.doom is not None and r.first_failure and run.survives(r)]
    committed = [step for step in run.steps.values() if step.successes()]
    return Summary(
        ranks=len(run.ranks),
        calls=sum(len(rank.calls) for rank in run.ranks),
        steps=len(committed),
        compared_bytes=sum(call.compared_bytes for rank in run.ranks for call in rank.calls),
        slowest_error=max((failure.error_delay(run, rank) for rank in warned), default=None),
        split_steps=sum(1 for step in committed if step.failures()),
        warned=len(warned),
        agreed=sum(rank.agreed for rank in warned),
    )


def digest(violations: list[Violation], each: int = 4) -> list[str]:
    """The first few violations of each promise."""
    seen: Counter[str] = Counter()
    lines = []
    for violation in violations:
        seen[violation.promise] += 1
        if seen[violation.promise] <= each:
            lines.append(str(violation))
    return lines + [f"{name}: {n - each} more" for name, n in seen.items() if n > each]
