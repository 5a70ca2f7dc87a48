"""A machine that wakes from a long pause finds the votes of a step that the others have failed."""

import contextlib
import os
import signal
import time
from unittest import mock

from harness import BIN, LaunchTest, environment_of, main, status_of, wait_for


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class WokenNode(LaunchTest):
    def expect_failure_everywhere(self, call, hides_pause=False):
        others = [self.launch_node(node, "--nodes 3", BIN / "woken_rank", call) for node in (0, 1)]
        hiding = {"LD_PRELOAD": str(BIN / "libhidden_pause.so")} if hides_pause else {}
        with mock.patch.dict(os.environ, hiding):
            last = self.launch_node(2, "--nodes 3", BIN / "woken_rank", call)
        for node in *others, last:
            node.await_text("computing")
        machine = [pid for pid in self.processes()
                   if environment_of(pid).get("LAUNCH_LOG") == str(last.log)]
        send(machine, signal.SIGSTOP)
        wait_for(lambda: all(status_of(pid, "State") == "T" for pid in machine), "the pause")
        paused_at = time.monotonic()
        for rank in range(3):
            (self.folder / f"go{rank}").touch()
        for node in others:
            node.await_text("the call failed")
        if hides_pause:
            (self.folder / "hidden").symlink_to(str(int(time.monotonic() - paused_at)))
        # Ahead of its engine, which might otherwise read the alarm first.
        send(self.processes("woken_rank", rank=2), signal.SIGCONT)
        last.await_text("the call")
        send(self.processes(), signal.SIGCONT)
        self.await_end_of_all()
        self.assertNotIn("succeeded", last.text)

    def test_it_passes_no_barrier(self):
        self.expect_failure_everywhere("barrier")

    def test_nor_if_its_monotonic_clock_has_stood_still(self):
        self.expect_failure_everywhere("barrier", hides_pause=True)

    def test_it_passes_no_reduction(self):
        self.expect_failure_everywhere("allreduce")


if __name__ == "__main__":
    main()
