"""P4 and P7: errors come soon and say why after a fault, and never without one."""

import re
from collections.abc import Iterator

from checker.faults import Blame
from checker.history import MISMATCH, OK, UNFINISHED, Call, Rank
from checker.run import ERROR_SECONDS, Run, Violation

# "At once", for a process that may have to wait for a core.
AT_ONCE_SECONDS = 1.0
SHUTDOWN_CALLS = {"drop_plans", "shutdown"}


def histories_present(run: Run) -> Iterator[Violation]:
    missing = set(range(run.ranks[0].job_size)) - run.by_number.keys()
    destroyed = {n for fault in run.faults if fault.kind == "destroy_node" for n in fault.nodes}
    nodes = set(range(run.ranks[0].events[0]["nodes"]))
    lost_nodes = nodes - {rank.node for rank in run.ranks}
    if missing and not (lost_nodes and lost_nodes <= destroyed):
        yield Violation("P7", f"no history of ranks {sorted(missing)}")


def no_false_error(run: Run) -> Iterator[Violation]:
    for rank in run.ranks:
        for call in rank.calls:
            wanted = MISMATCH if call.name == "mismatch" else OK
            if call.result not in (wanted, UNFINISHED) and not call.failed:
                yield Violation("P7", f"{call} on {rank} gave code {call.result}, not {wanted}")
        failure = rank.first_failure
        if failure and (run.doom is None or failure.end + run.skew < run.doom):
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
    """From the fault to the rank's first error."""
    assert rank.first_failure
    return rank.first_failure.end - run.clock_start(rank)


def error_in_time(run: Run) -> Iterator[Violation]:
    if run.doom is None:
        return
    for rank in filter(run.survives, run.ranks):
        failure = rank.first_failure
        if failure is None:
            if not rank.left:
                yield Violation("P4", f"{rank} never got an error: {last_sign(rank)}")
                continue
        deadline = run.clock_start(rank) + ERROR_SECONDS + run.skew
        late = next((call for call in rank.calls if too_late(call, deadline)), None)
        if late:
            outcome = "failed" if late.failed else "succeeded"
            yield Violation(
                "P4", f"{late} {outcome} on {rank} {late.end - run.doom:.2f} s after the fault"
            )


def too_late(call: Call, deadline: float) -> bool:
    if call.end <= deadline or call.name in SHUTDOWN_CALLS or call.result == UNFINISHED:
        return False
    if call.begin <= deadline - AT_ONCE_SECONDS:
        return True
    # The rank was busy elsewhere. A step that committed earlier may still be collected.
    if call.failed or call.name in ("wait", "test"):
        return call.end - call.begin > AT_ONCE_SECONDS
    return call.begin > deadline


def later_calls_fail(run: Run) -> Iterator[Violation]:
    for rank in run.ranks:
        failure = rank.first_failure
        if failure is None:
            continue
        paused = any(fault.halts(rank) for fault in run.faults)
        for call in rank.calls:
            if call.serial <= failure.serial or call.result == UNFINISHED:
                continue
            shutdown = call.name in SHUTDOWN_CALLS
            if not call.failed and not shutdown and call.name not in ("wait", "test"):
                yield Violation("P4", f"{call} did not fail on {rank}, after its error")
            took = call.end - call.begin
            if took > (ERROR_SECONDS if shutdown else AT_ONCE_SECONDS) and not paused:
                yield Violation("P4", f"{call} took {took:.2f} s on {rank}, after its error")
        if run.survives(rank) and not rank.events_of("end"):
            yield Violation("P4", f"{rank} did not shut down: {last_sign(rank)}")


def error_names_cause(run: Run) -> Iterator[Violation]:
    if run.doom is None:
        return
    for rank in run.ranks:
        for error in rank.events_of("error")[:1]:
            code, culprit, node = error["code"], error["rank"], error["node"]
            home = run.by_number[culprit].node if culprit in run.by_number else None
            named = {int(number) for number in re.findall(r"\bnode (\d+)", error["message"])}
            told = f"{rank} was told {code}, rank {culprit}, node {node}: {error['message']}"
            # A node that slept through the alarm can only say that it is alone.
            faults = run.grave_faults + [f for f in run.faults_at_the_end if f.halts(rank)]
            if not any(f.explains(rank, Blame(code, culprit, node, named, home)) for f in faults):
                yield Violation("P4", f"the error names a wrong cause: {told}")
            name = f"rank {culprit}" if code.startswith("rank") else f"node {node}"
            if not re.search(rf"\b{name}\b", error["message"], re.IGNORECASE):
                yield Violation("P4", f"the message does not name {name}: {told}")
