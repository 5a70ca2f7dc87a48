"""P4 and P7: errors come soon and say why after a fault, and never without one."""

import re
from collections.abc import Iterator
from math import inf

from checker.ending import ERROR_SECONDS
from checker.faults import Blame
from checker.hearing import time_after
from checker.history import MISMATCH, OK, UNFINISHED, WORLD, Call, Rank
from checker.run import AT_ONCE_SECONDS, Run, Violation

SHUTDOWN_CALLS = {"drop_plans", "shutdown"}


def histories_present(run: Run) -> Iterator[Violation]:
    missing = set(range(run.ranks[0].job_size)) - run.by_number.keys()
    destroyed = {n for fault in run.faults if fault.kind == "destroy_node" for n in fault.nodes}
    nodes = set(range(run.ending.nodes))
    lost_nodes = nodes - {rank.node for rank in run.ranks}
    if missing and not (lost_nodes and lost_nodes <= destroyed):
        yield Violation("P7", f"no history of ranks {sorted(missing)}")


def meets_early_leave(run: Run, call: Call) -> bool:
    met = call.sequence == WORLD and call.step in run.early_leaves.values()
    return (met and call.name != "start") or call.name == "leave_early"


def no_false_error(run: Run) -> Iterator[Violation]:
    allowed_from = min((cause.ripe for cause in run.ending.recent_causes), default=inf)
    for rank in run.ranks:
        for call in rank.calls:
            wanted = MISMATCH if call.name == "mismatch" or meets_early_leave(run, call) else OK
            if call.result not in (wanted, UNFINISHED) and not call.failed:
                yield Violation("P7", f"{call} on {rank} gave code {call.result}, not {wanted}")
        failure = rank.first_failure
        if failure and failure.end + run.skew < allowed_from:
            reason = "".join(error["message"] for error in rank.events_of("error")[:1])
            yield Violation("P7", f"{failure} failed on {rank} without a fault: {reason}")
        elif run.doom is None and not (rank.left and rank.events_of("end")):
            yield Violation("P7", f"{rank} did not finish: {last_sign(rank)}")


def last_sign(rank: Rank) -> str:
    if not rank.calls:
        return "it made no call"
    call = rank.calls[-1]
    return f"it was {'in' if call.result == UNFINISHED else 'past'} {call}"


def error_delay(run: Run, rank: Rank) -> float:
    """From the first fault to the rank's error, less the time for which it could not have one."""
    assert rank.first_failure and run.doom is not None
    watched = time_after(run.doom, ERROR_SECONDS, run.ending.unwatched(rank)) - ERROR_SECONDS
    return rank.first_failure.end - max(watched, run.woke(rank))


def error_in_time(run: Run) -> Iterator[Violation]:
    if run.doom is None:
        return
    for rank in filter(run.survives, run.ranks):
        failure = rank.first_failure
        if failure is None:
            if not rank.left:
                yield Violation("P4", f"{rank} never got an error: {last_sign(rank)}")
                continue
        deadline = run.deadline(rank)
        until_error = (c for c in rank.calls if failure is None or c.serial <= failure.serial)
        late = next((call for call in until_error if too_late(call, deadline)), None)
        if late:
            outcome = "failed" if late.failed else "succeeded"
            yield Violation(
                "P4", f"{late} {outcome} on {rank} {late.end - run.doom:.2f} s after the fault"
            )


def too_late(call: Call, deadline: float) -> bool:
    if call.end <= deadline or call.name in SHUTDOWN_CALLS or call.result == UNFINISHED:
        return False
    if call.begin <= deadline:
        return True
    # The rank was busy elsewhere.
    return not (call.failed or collects_step(call)) or call.end - call.begin > AT_ONCE_SECONDS


def collects_step(call: Call) -> bool:
    """A plan's step that committed before the error still succeeds after it."""
    return call.name in ("wait", "test") and call.sequence != 0


def later_calls_fail(run: Run) -> Iterator[Violation]:
    for rank in run.ranks:
        failure = rank.first_failure
        if failure is None:
            continue
        own = [fault for fault in run.faults if fault.halts(rank)]
        for call in rank.calls:
            if call.serial <= failure.serial or call.result == UNFINISHED:
                continue
            shutdown = call.name in SHUTDOWN_CALLS
            if not call.failed and not shutdown and not collects_step(call):
                yield Violation("P4", f"{call} did not fail on {rank}, after its error")
            took = call.end - call.begin
            paused = any(f.at - run.skew < call.end and call.begin < f.end + run.skew for f in own)
            if took > (ERROR_SECONDS if shutdown else AT_ONCE_SECONDS) and not paused:
                yield Violation("P4", f"{call} took {took:.2f} s on {rank}, after its error")
        if run.survives(rank) and not rank.events_of("end"):
            yield Violation("P4", f"{rank} did not shut down: {last_sign(rank)}")


def numbers_after(word: str, message: str) -> set[int]:
    return {int(number) for number in re.findall(rf"\b{word} (\d+)", message)}


def is_true(run: Run, observer: Rank, blame: Blame, at: float) -> bool:
    """After a single fault the error names its victim. After several, at least who missed whom."""
    faults = [fault for fault in run.faults_at_the_end if fault.at < at]
    if any(fault.explains(observer, blame) and run.ending.is_grave(fault) for fault in faults):
        return True
    if len(faults) < 2 or blame.code != "node_silent":
        return False
    witnesses = blame.nodes_in_message - {blame.node} or {observer.node}
    # A rank's engine names it, unless a fault hides that word or another strikes a rank there.
    route = witnesses | {observer.node, blame.node}
    ranks_there = {rank.rank for rank in run.ranks if rank.node == blame.node}
    hidden = any(fault.touches(node) for fault in faults for node in route)
    hidden |= sum(fault.rank in ranks_there for fault in faults) > 1
    return run.ending.missed(witnesses, blame.node, at, or_a_rank=hidden)


def error_names_cause(run: Run) -> Iterator[Violation]:
    if run.doom is None:
        return
    for rank in run.ranks:
        if rank.first_failure and run.survives(rank) and not rank.events_of("error"):
            yield Violation("P4", f"{rank} recorded no cause for {rank.first_failure}")
        for error in rank.events_of("error"):
            code, culprit, node = error["code"], error["rank"], error["node"]
            home = run.by_number[culprit].node if culprit in run.by_number else None
            nodes, ranks = (numbers_after(word, error["message"]) for word in ("node", "rank"))
            blame = Blame(code, culprit, node, nodes, ranks, home)
            told = f"{rank} was told {code}, rank {culprit}, node {node}: {error['message']}"
            if not is_true(run, rank, blame, error["at"] + run.skew):
                yield Violation("P4", f"the error names a wrong cause: {told}")
            name = f"rank {culprit}" if code.startswith("rank") else f"node {node}"
            if not re.search(rf"\b{name}\b", error["message"], re.IGNORECASE):
                yield Violation("P4", f"the message does not name {name}: {told}")
