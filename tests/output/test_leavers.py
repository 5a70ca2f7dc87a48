"""Ranks that get no error, and must not write beside their successors all the same."""

import os
import re
import signal
import sys
import time
from unittest import mock

from harness import BIN, is_stopped, status_of, wait_for
from machines import main_in_a_sandbox
from test_attempts import SAVER, SERIES, ReplacementTest

AWAIT_GO = "until [ -e go ]; do sleep 0.05; done"
PAUSING = "pausing the ranks"
# As runuser does. There are many, since each has only a chance to run before its child is resumed.
STOPS_WITH_CHILD = """
import os, signal, sys
for _ in range(30):
    if os.fork():
        while os.WIFSTOPPED(status := os.waitpid(-1, os.WUNTRACED)[1]):
            signal.raise_signal(signal.SIGSTOP)
        os._exit(status != 0)
os.execv(sys.argv[1], sys.argv[1:])
"""


class LeaverTest(ReplacementTest):
    def start_script(self, script, options=""):
        for machine in range(3):
            self.boot(machine, f"--max-restarts 1 {options}", "sh", "-c", script)
        self.await_text("between", 2)
        self.cut(0)

    def finish_with(self, *machines):
        (self.folder / "go").touch()
        for machine in machines:
            self.succeeds(self.launchers[machine])


class CutLeavers(LeaverTest):
    def test_write_nothing_once_the_next_job_has_restarted_without_them(self):
        self.start_script(f"""{SAVER} barrier || exit; echo between
            while [ $LANDFALL_MACHINE = 0 ]; do echo old >> series; sleep 0.01; done
            echo new$LANDFALL_RESTARTS >> series; {SAVER} say=second await_file=go""")
        self.await_text("second", 2)
        self.heal(0)
        wait_for(lambda: not self.processes("sh", machine=0), "the old rank's end")
        self.finish_with(0, 1, 2)
        self.assertNotIn("old", (self.folder / "series").read_text().split("new1", 1)[1])

    def test_finish_their_work_if_the_cut_ends_without_a_restart(self):
        self.start_script(f"{SAVER} barrier || exit; echo between; {AWAIT_GO}; echo result")
        self.await_text(PAUSING)
        script = min(self.signal_all(0, signal.SIGCONT, "sh"))  # As a batch system's resume does.
        wait_for(lambda: is_stopped(script), "the next pause")
        self.heal(0)
        self.finish_with(0, 1, 2)
        self.assertEqual((self.text.count("result"), self.text.count("between")), (2, 2), self.text)

    def test_also_under_wrappers_that_stop_with_their_child(self):
        (self.folder / "wrap.py").write_text(STOPS_WITH_CHILD)
        self.start_script(f"{sys.executable} wrap.py {SAVER} leave say=between await_file=go",
                          "--checkpoint-dir disk")
        self.await_text(PAUSING)
        self.heal(0)
        self.finish_with(0, 1, 2)


class LongCuts(LeaverTest):
    def await_end_of_the_cut_one(self):
        wait_for(lambda: not self.processes("saving_rank", machine=0), "the rank's end")
        for machine in range(3):
            self.kill(machine)

    def test_end_ranks_whose_run_can_go_on_from_the_disk(self):
        self.start_script(f"{SAVER} save=1 leave say=between await_file=go say=result",
                          "--startup-timeout 15s --checkpoint-dir /dev/shm/disk")
        self.await_text(PAUSING)
        self.finish_with()
        self.await_end_of_the_cut_one()
        self.assertNotIn("rank 0: result", self.text)

    def test_spare_those_that_hold_the_only_copy_of_their_results(self):
        self.start_script(f"{SAVER} leave say=between await_file=go await_file=last@0 say=result",
                          "--startup-timeout 15s")
        self.finish_with()
        self.launchers[1].finish()
        (self.folder / "last").touch()
        self.await_end_of_the_cut_one()
        self.assertIn("rank 0: result", self.text)

    def test_spare_a_filter_that_holds_it(self):
        self.start_script(f"{SAVER} say=result | (held=$(cat); sleep 1; echo between; "
                          "until [ -e last$LANDFALL_RANK ]; do sleep 0.05; done; echo $held)",
                          "--startup-timeout 15s")
        (self.folder / "last1").touch()
        self.launchers[1].finish()
        (self.folder / "last0").touch()
        self.await_text("rank 0: result")
        self.await_end_of_the_cut_one()


class Sleepers(LeaverTest):
    def test_doubt_their_place_though_their_monotonic_clock_stood_still(self):
        for machine in range(3):
            preload = {"LD_PRELOAD": str(BIN / "libhidden_pause.so")} if machine == 0 else {}
            with mock.patch.dict(os.environ, preload):
                self.boot(machine, "--max-restarts 1", "sh", "-c",
                          f"{SAVER} barrier || exit; echo between; {AWAIT_GO}")
        self.await_text("between", 2)
        keeper, = self.signal_all(0, signal.SIGSTOP, "landfall-keeper")
        wait_for(lambda: status_of(keeper, "State") == "T", "the pause")
        time.sleep(4)
        (self.folder / "hidden").symlink_to("4")
        os.kill(keeper, signal.SIGCONT)
        self.await_text(PAUSING)
        self.finish_with(0, 1, 2)

    def test_hold_back_no_error_for_a_silent_launcher_that_cannot_have_replaced_them(self):
        for machine in range(3):
            with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN / "libhidden_pause.so")):
                self.boot(machine, "--max-restarts 1 --silence 10min", "env", "-u", "LD_PRELOAD",
                          SAVER, "say=ready", "await_error")
        self.await_text("ready", 2)
        self.signal_all(2, signal.SIGSTOP)
        (self.folder / "slept").symlink_to("601")
        time.sleep(0.5)  # If the launchers have yet to notice, the test is only easier.
        self.signal_all(1, signal.SIGKILL, "saving_rank")
        wait_for(lambda: re.search("rank 0: .*rank 1", self.text), "the error")
        for machine in range(3):
            self.kill(machine)


class Orphans(ReplacementTest):
    def test_in_a_script_die_with_both_processes_of_their_launcher(self):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --grace 1s", "sh", "-c", f"{SERIES} compute; exit")
        wait_for((self.folder / "ready").exists, "the first checkpoint")
        for number in signal.SIGSTOP, signal.SIGKILL:
            for name in "landfall", "landfall-keeper":
                self.signal_all(0, number, name)
        self.await_text("restored")
        self.has_the_last_word()

    def test_die_too_if_their_job_fails_in_the_same_moment(self):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1", "setsid", "sh", "-c", f"{SERIES} compute; exit")
        wait_for((self.folder / "ready").exists, "the first checkpoint")
        rank, = self.signal_all(0, signal.SIGSTOP, "series_rank")
        wait_for(lambda: status_of(rank, "State") == "T", "the pause")
        self.signal_all(0, signal.SIGSTOP, "landfall")
        launcher = self.launchers[0].process.pid
        wait_for(lambda: status_of(launcher, "State") == "T", "the launcher's pause")
        for name in "landfall-keeper", "landfall", "landfall-engine":
            wait_for(lambda: not self.signal_all(0, signal.SIGKILL, name), f"the end of {name}")
        self.await_text("restored")
        os.kill(rank, signal.SIGCONT)
        wait_for(lambda: not self.processes("series_rank", machine=0), "the old rank's end")
        for machine in range(3):
            self.kill(machine)


if __name__ == "__main__":
    main_in_a_sandbox()
