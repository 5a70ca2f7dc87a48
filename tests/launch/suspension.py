"""Suspends whole jobs for longer than their start-up timeout."""

import contextlib
import os
import signal
import time

from harness import GATHER, LaunchTest, wait_for

SHORT_TIMEOUT = "8"
LATE_RANK = (GATHER, "say=ready", "await_file=go@1", "gather=1", "joined", "left")


class JoinTest(LaunchTest):
    def suspend_all(self, timeout=SHORT_TIMEOUT):
        time.sleep(0.3)  # For those who are about to wait.
        stopped = self.processes()
        for number, seconds in ((signal.SIGSTOP, int(timeout) + 0.5), (signal.SIGCONT, 0.5)):
            for pid in stopped:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            time.sleep(seconds)

    def suspend_in_the_join(self, jobs, ranks=3, timeout=SHORT_TIMEOUT):
        wait_for(lambda: sum(job.text.count("ready") for job in jobs) == ranks, "the ranks")
        self.suspend_all(timeout)
        (self.folder / "go").touch()
        return jobs
