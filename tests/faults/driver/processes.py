"""Finds and signals the processes below this one, and no others."""

import contextlib
import ctypes
import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Container
from pathlib import Path

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000


def prctl(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value), 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl")


def adopt_orphans() -> None:
    """Keeps whatever a job leaves behind among this process's descendants."""
    prctl(PR_SET_CHILD_SUBREAPER, 1)


def die_with_parent() -> None:
    prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def read(pid: int, name: str) -> str:
    """Empty if the process is gone."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def state_and_parent(pid: int) -> tuple[str, int]:
    fields = read(pid, "stat").rpartition(")")[2].split()
    return (fields[0], int(fields[1])) if fields else ("Z", 0)


def descendants(ancestor: int) -> list[int]:
    """Without the zombies."""
    children = defaultdict(list)
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        state, parent = state_and_parent(pid)
        if state != "Z":
            children[parent].append(pid)
    found = list(children[ancestor])
    for pid in found:
        found += children[pid]
    return found


def wait_for(condition: Callable[[], bool], seconds: float, interval: float = 0.02) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


class Victims:
    """Holds processes by descriptor, since a dead one's number may be given to a stranger."""

    def __init__(self, pids: list[int]) -> None:
        self.descriptors = {}
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                self.descriptors[pid] = os.pidfd_open(pid)

    def send(self, number: signal.Signals, spared: Container[int] = ()) -> None:
        for pid, descriptor in self.descriptors.items():
            if pid not in spared:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(descriptor, number)

    def halted(self) -> bool:
        return all(state_and_parent(pid)[0] in "TZ" for pid in self.descriptors)

    def __del__(self) -> None:
        for descriptor in self.descriptors.values():
            os.close(descriptor)


def ptrace(request: int, thread: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
        raise OSError(ctypes.get_errno(), "ptrace")


class Stall(contextlib.AbstractContextManager["Stall"]):
    """Stops one thread, as a page fault does that is served late."""

    def __init__(self, pid: int, name: str) -> None:
        threads = (int(thread) for thread in os.listdir(f"/proc/{pid}/task"))
        self.thread = next(each for each in threads if read(each, "comm").strip() == name)
        ptrace(PTRACE_SEIZE, self.thread)
        ptrace(PTRACE_INTERRUPT, self.thread)
        self.alive = os.WIFSTOPPED(os.waitpid(self.thread, WAIT_ALL)[1])

    def hold(self, seconds: float) -> None:
        """Returns early if the process is killed, which cannot end until we reap the thread."""

        def has_died() -> bool:
            reaped, status = os.waitpid(self.thread, WAIT_ALL | os.WNOHANG)
            return reaped != 0 and not os.WIFSTOPPED(status)

        self.alive = self.alive and not wait_for(has_died, seconds, 0.001)

    def __exit__(self, *_: object) -> None:
        try:
            if self.alive:
                ptrace(PTRACE_DETACH, self.thread)
        except ProcessLookupError:
            os.waitpid(self.thread, WAIT_ALL)


def kill_descendants() -> None:
    while pids := descendants(os.getpid()):
        for pid in pids:
            Victims([pid]).send(signal.SIGKILL)
        time.sleep(0.05)
