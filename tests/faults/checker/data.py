"""P1 to P3, and the other promises about values."""

from collections import defaultdict
from collections.abc import Iterator

from checker.history import Call
from checker.run import Run, Violation

# The comparisons that ranks make, and what a difference means.
CHECKS = {
    "block": ("P1", "a block was not whole and current"),
    "guard": ("P1", "bytes outside the blocks changed"),
    "reduction": ("P1", "allreduce gave a wrong value"),
    "thread": ("P1", "a second thread got wrong values"),
    "mismatch": ("P1", "a mismatch changed bytes outside its blocks"),
    "freed": ("P2", "an array was touched after its step had given it back"),
    "spared": ("P4", "a failed step changed bytes outside its blocks"),
    "zeroed": ("P1", "new symmetric memory was not zero"),
    "held": ("P2", "an area changed while its owner held it"),
    "put": ("P3", "puts were missing or out of order when their notice came"),
    "put_again": ("P3", "a put landed again"),
    "get": ("P3", "a get did not see the put before its fence"),
    "signal": ("P3", "a signal had a value that nobody sent"),
    "atomic": ("P3", "an atomic returned a wrong value"),
    "after_error": ("P4", "bytes landed after the error"),
    "freed_after_error": ("P4", "a freed array was read or written after the error"),
    "elsewhere": ("P5", "another rank's block or result was not in place at success"),
    "put_before": ("P5", "a put or atomic from before the step landed after a block had moved"),
    "get_before": ("P5", "a get from before the step saw its block"),
    "put_after": ("P5", "the step overwrote a put from after its success"),
}


def comparisons(run: Run) -> Iterator[Violation]:
    for rank in run.ranks:
        for wrong in rank.events_of("wrong"):
            promise, meaning = CHECKS[wrong["check"]]
            yield Violation(
                promise,
                f"{meaning}: {rank} after call {wrong['serial']}, {wrong['bytes']} of "
                f"{wrong['of']} bytes, from offset {wrong['offset']}",
            )


def same_bits(run: Run) -> Iterator[Violation]:
    for step in run.steps.values():
        calls = [call for call in step.successes().values() if call.name == "allreduce"]
        if len({call.value for call in calls}) > 1:
            yield Violation("P1", f"ranks got different bits from {calls[0]}")


def tickets(run: Run) -> Iterator[Violation]:
    """Between two barriers every rank adds 1 to the same word, once."""
    rounds: dict[int, list[Call]] = defaultdict(list)
    for rank in run.ranks:
        for call in rank.calls:
            if call.name == "atomic_fetch_add" and call.succeeded:
                rounds[call.step].append(call)
    size = run.ranks[0].job_size
    for number, calls in rounds.items():
        calls.sort(key=lambda call: call.value)
        values = [call.value for call in calls]
        if len(set(values)) < len(values) or any(v // size != number - 1 for v in values):
            yield Violation("P3", f"additions were lost or repeated in round {number}: {values}")
        latest_begin = 0.0
        for call in calls:
            if call.end + run.skew < latest_begin:
                yield Violation("P3", f"{call} saw an addition that began after it returned")
            latest_begin = max(latest_begin, call.begin)
