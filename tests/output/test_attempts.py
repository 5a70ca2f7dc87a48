"""What one attempt leaves to the next: its files, its lines and its input."""

import os
import signal
import subprocess
import time

from harness import BIN, LaunchTest, wait_for
from machines import MachinesTest, main_in_a_sandbox

SAVER = BIN / "saving_rank"
SERIES = BIN / "series_rank"


class ReplacementTest(MachinesTest):
    NODES, SPARES = 2, 1

    def start_job(self, how):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --grace 10min", SERIES, how)
        wait_for((self.folder / "ready").exists, "the first checkpoint")

    def has_the_last_word(self):
        self.assertEqual(self.processes("series_rank", restarts=0), [], self.text)
        (self.folder / "go").touch()
        self.kill(0)
        for job in self.launchers.values():
            self.succeeds(job)
        self.assertEqual((self.folder / "series").read_text().split()[-1], "new")


class CutRanks(ReplacementTest):
    def test_are_gone_before_the_next_attempt(self):
        self.start_job("compute")
        self.cut(0)
        self.await_text("restored")
        self.has_the_last_word()

    def test_are_gone_too_if_only_the_spare_hears_their_launcher(self):
        self.start_job("compute")
        with self.firewall([1], 0, "drop"):
            self.await_text("restored")
            self.assertEqual(self.processes("series_rank", restarts=0), [], self.text)
        (self.folder / "go").touch()
        for job in self.launchers.values():
            self.succeeds(job)


class WokenRanks(ReplacementTest):
    def test_flush_nothing_though_they_wake_before_their_launcher(self):
        self.start_job("wait")
        self.signal_all(0, signal.SIGSTOP)
        self.await_text("restored")
        for name in "landfall-engine", "series_rank", None:
            self.signal_all(0, signal.SIGCONT, name)
        wait_for(lambda: not self.processes("series_rank", machine=0), "the old rank's end")
        self.has_the_last_word()


class Inputs(MachinesTest):
    NODES, SPARES = 2, 1

    def test_do_not_end_with_a_writer_that_is_shut_down(self):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --grace 0", "bash", "-c",
                      "trap 'echo told' TERM; (trap '' TERM; exec cat) <&0 & "
                      f"until wait; do :; done; exec {SAVER} barrier", stdin=subprocess.PIPE)
        first, second, spare = (self.launchers[machine] for machine in range(3))
        for job in first, spare:
            os.write(job.process.stdin.fileno(), b"early\n")
        first.await_text("early")
        first.process.terminate()
        first.await_text("told")
        first.process.stdin.close()
        spare.await_text("early")
        spare.process.communicate(b"late\n")
        second.process.communicate()
        first.finish()
        self.succeeds(second)
        self.assertIn("late\n", self.succeeds(spare))


class OneMachine(LaunchTest):
    def test_no_line_is_glued_to_that_of_a_killed_rank(self):
        (self.folder / "go").touch()
        lines = self.succeeds(self.launch("--max-restarts 1", SERIES, "die")).splitlines()
        self.assertEqual({line for line in lines if not line.startswith("landfall: ")},
                         {"a whole line", "restored"})

    def test_a_later_shift_keeps_the_timeline(self):
        run = ("--checkpoint-dir disk --timeline steps.json", "env", "LANDFALL_JOB=sea", SAVER,
               "restore", "save=1", "unfinished")
        self.succeeds(self.launch(*run))
        first = (self.folder / "steps.json").read_text()
        self.succeeds(self.launch(*run))
        self.assertTrue((self.folder / "steps.json").read_text() == first)
        self.assertIn("barrier", (self.folder / "steps.job2.json").read_text())

    def test_ranks_that_are_all_stopped_do_not_hang(self):
        job = self.launch("--nodes 2 --max-restarts 1 --step-timeout 4s", SAVER, "save_until=go")
        job.await_text("saved")
        for pid in self.processes("saving_rank"):
            os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        os.killpg(job.process.pid, signal.SIGCONT)
        (self.folder / "go").touch()
        self.assertNotIn("restart", self.succeeds(job))


if __name__ == "__main__":
    main_in_a_sandbox()
