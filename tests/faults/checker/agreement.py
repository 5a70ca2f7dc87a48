"""P5 and P6: what one rank's result says about the others'."""

from collections.abc import Iterator
from math import inf

from checker.faults import CUTS
from checker.history import Rank
from checker.run import Run, Step, Violation

# Their value is not 0 if the caller sends or gets any bytes.
BLOCK_CALLS = {"broadcast", "wait", "test"}
BLOCK_CALLS |= {p + v for p in ("alltoall", "allgather", "scatter", "gather") for v in ("", "v")}
CALLS_OF_MANY_STEPS = {"allreduce", "allocate"}
# P6 binds the nodes that no fault touched from this long before the first halt.
CALM_SECONDS = 1.0


def all_entered(run: Run) -> Iterator[Violation]:
    for (sequence, _), step in run.steps.items():
        successes = step.successes()
        if not successes:
            continue
        winner, first = min(successes.items(), key=lambda item: item[1].end)
        for member in run.members[sequence]:
            entered = step.entered.get(member.rank)
            if entered is None and member.wrapped and forgot(member, sequence, first.step):
                continue
            if entered is None or entered > first.end + run.skew:
                yield Violation("P5", f"{first} succeeded on rank {winner} before {member} entered")


def forgot(rank: Rank, sequence: int, number: int) -> bool:
    """Whether the step is older than all entries that are left of its sequence in the history."""
    entries = (call for call in rank.calls if call.name not in ("wait", "test"))
    oldest = next((call for call in entries if call.sequence == sequence), None)
    return oldest is None or number <= oldest.step


def all_alive(run: Run) -> Iterator[Violation]:
    """In a step that moves blocks, no rank votes before the last member has entered."""
    for fault in run.faults:
        victims = {rank.rank for rank in run.ranks if fault.halts(rank)}
        if fault.done is None or not victims:
            continue
        for step in run.steps.values():
            if not victims & step.entered.keys():
                continue
            if max(step.entered.values()) <= fault.done + run.skew:
                continue
            # Waking many processes takes a while, and `until` is the end of that.
            asleep_until = fault.end - run.skew - 0.25
            for rank, call in step.successes().items():
                if call.name in BLOCK_CALLS and call.value and call.end < asleep_until:
                    yield Violation(
                        "P5", f"{call} succeeded on rank {rank} without the vote of {victims}"
                    )
                    break


def all_landed(run: Run) -> Iterator[Violation]:
    for rank in run.ranks:
        for remains in rank.events_of("remains"):
            step = run.steps.get((remains["sequence"], remains["step"]), Step())
            if not remains["whole"] and step.successes():
                winner, call = next(iter(step.successes().items()))
                yield Violation("P5", f"{call} succeeded on rank {winner}, but {rank} lacks blocks")


def is_touched(run: Run, rank: Rank) -> bool:
    """By a fault, from 1 s before the first halt until the rank's verdict. Leaving halts too."""
    since = min(run.ending.first_halt - CALM_SECONDS, run.first_exit - run.skew)
    told = rank.first_failure.end if rank.first_failure else inf
    lost = {node for f in run.faults if f.kind not in CUTS and f.lasting for node in f.nodes}
    return any(
        fault.touches(rank.node) and fault.end > since and fault.at < told + run.skew
        for fault in run.faults
        # A link to a lost node carries nothing that a cut could drop.
        if rank.node in fault.nodes or not lost.issuperset(fault.nodes)
    )


def circle(run: Run, rank: Rank) -> tuple[str, int]:
    """Ranks of one circle owe the same verdict. On a touched node, only the engine joins them."""
    if run.doom is None or not is_touched(run, rank):
        return "job", 0
    if any(error["code"] == "engine_lost" for error in rank.events_of("error")):
        return "rank", rank.rank
    return "node", rank.node


def same_verdict(run: Run) -> Iterator[Violation]:
    circles = {rank.rank: circle(run, rank) for rank in run.ranks}
    for step in run.steps.values():
        losers = {circles[rank]: rank for rank in step.failures()}
        for rank, call in step.decisions().items():
            # Nodes that have left pass on no verdict, and a second fault can stop all others.
            if call.name == "leave" and len(run.faults_at_the_end) > 1:
                break
            if circles[rank] in losers:
                loser = losers[circles[rank]]
                yield Violation("P6", f"{call} was decided on rank {rank}, but failed on {loser}")
                break


def agreed_verdict(run: Run) -> Iterator[Violation]:
    """Ranks whose errors say "agreed" never differ, whatever touched them, and on `leave` too."""
    agreed = {rank.rank for rank in run.ranks if rank.agreed}
    for step in run.steps.values():
        losers, winners = agreed & step.failures().keys(), agreed & step.decisions().keys()
        if losers and winners:
            call = step.outcome[min(winners)]
            text = f"{call} was decided on rank {min(winners)}, but failed on {min(losers)}"
            yield Violation("P6", f"{text}, and both say that their verdict was agreed")


def same_step_number(run: Run) -> Iterator[Violation]:
    """Errors from one call give one number. Only circles may differ, in a call of several steps."""
    numbers: dict[object, int] = {}
    for rank in run.ranks:
        failed = {call.serial: call for call in rank.calls if call.failed and call.sequence}
        for error in rank.events_of("error"):
            call = failed.get(error["serial"])
            # Leaving waits for the rank's plans before it becomes a step.
            if call is None or (call.name == "leave" and not error["step"]):
                continue
            key = (call.name in CALLS_OF_MANY_STEPS and circle(run, rank), call.sequence, call.step)
            number = numbers.setdefault(key, error["step"])
            if not error["step"]:
                yield Violation("P6", f"{call} failed on {rank} without a step number")
            elif number != error["step"]:
                yield Violation("P6", f"{call} is step {error['step']} to {rank}, not {number}")
