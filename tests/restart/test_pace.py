"""Jobs that leave a slow machine, and jobs that make no step."""

import os
import re
import signal
import time

from harness import BIN, PATIENCE, LaunchTest
from machines import MachinesTest, main_in_a_sandbox

SAVER = BIN / "saving_rank"


class MoveTest(MachinesTest):
    NODES, SPARES = 3, 1

    def slow_down_until(self, is_done):
        slow = [os.pidfd_open(pid) for name in ("saving_rank", "landfall-engine")
                for pid in self.processes(name, machine=1)]
        deadline = time.monotonic() + 2 * PATIENCE
        try:
            while not is_done() and time.monotonic() < deadline:
                for number, seconds in ((signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02)):
                    for process in slow:
                        signal.pidfd_send_signal(process, number)
                    time.sleep(seconds)
        except ProcessLookupError:
            self.signal_all(1, signal.SIGCONT)


class Moves(MoveTest):
    def test_are_not_made_if_the_script_has_an_earlier_job_with_checkpoints(self):
        script = (f"LANDFALL_JOB=spinup {SAVER} restore save=0 && "
                  f"LANDFALL_JOB=main exec {SAVER} restore save_until=go")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1", "sh", "-c", script)
        self.await_text("saved 1\n", self.NODES)
        self.slow_down_until(
            lambda: self.launchers[1].text.partition("stays slow")[2].count("saved") >= 20)
        (self.folder / "go").touch()
        self.assertEqual({each.finish() for each in self.started}, {0}, self.text)
        self.assertIn("stays slow", self.text)
        self.assertNotIn("trying again", self.text)

    def test_leave_a_slow_machine_at_a_checkpoint_and_use_no_restart(self):
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, f"--max-restarts 1 --timeline steps{machine}.json", SAVER,
                      "restore", "save_until=go")
        self.await_text("saved 1\n", self.NODES)
        self.slow_down_until(lambda: "restored" in self.launchers[3].text)
        (self.folder / "go").touch()
        self.assertEqual({each.finish() for each in self.started}, {0}, self.text)
        last = re.findall(r"saved (\d+)", self.launchers[1].text)[-1]
        step = int(last) + 1  # The call that made it never returned.
        self.assertIn(f"trying again from step {step}, which uses no restart: the job leaves a "
                      "slow machine; launcher 3 replaces launcher 1 as node 1", self.text)
        self.assertEqual(self.text.count(f"restored {step} whole"), self.NODES, self.text)
        self.assertNotRegex(self.text, r"rank \d: (?!saved|restored)")
        self.assertEqual(len(list(self.folder.glob("steps0.*json"))), 2, "a timeline is gone")


class FailedMoves(MoveTest):
    def test_are_undone_though_the_ranks_leave_in_good_order(self):
        script = ("echo >> starts$LANDFALL_RANK; [ $(wc -l < starts$LANDFALL_RANK) = 2 ] && "
                  f"LANDFALL_RESTARTS=9; exec {SAVER} leave#9 exit=1#9 restore save_until=go")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1", "sh", "-c", script)
        self.await_text("saved 1\n", self.NODES)
        self.slow_down_until(lambda: "trying again" in self.text)
        (self.folder / "go").touch()
        self.assertEqual({each.finish() for each in self.started}, {0}, self.text)
        self.assertIn("launcher 1 replaces launcher 3 as node 1", self.text)
        self.assertEqual(self.text.count(" whole"), self.NODES, self.text)


class Stalls(LaunchTest):
    def test_restart_a_job_whose_ranks_hang(self):
        options = "--nodes 2 --max-restarts 1 --step-timeout 4s --grace 10min"
        steps = (SAVER, "restore", "save=1#0", "await_file=never@1#0", "barrier#0")
        jobs = [self.launch(options, *steps),
                *(self.launch_node(node, options, *steps) for node in range(2))]
        for job in jobs:
            job.finish()
        for job in jobs:
            self.assertIn("restored 1 whole", self.succeeds(job))
        for job in jobs[:2]:
            self.assertIn("restart 1 of 1 from step 1: no rank has finished a step for 4s "
                          "(--step-timeout)", job.text)

    def test_restart_a_job_that_would_leave_at_sigterm(self):
        job = self.launch("--nodes 2 --max-restarts 1 --step-timeout 4s --checkpoint-dir disk",
                          SAVER, "block_sigterm", "restore", "save=1#0", "await_sigterm#0")
        self.assertIn("restored 1 whole", self.succeeds(job))

    def test_are_not_steps_nor_work_outside_the_job_nor_a_suspension(self):
        options = "--nodes 2 --max-restarts 1 --step-timeout 4s"
        stepping, suspended = (self.launch(options, SAVER, "save_until=go") for _ in range(2))
        outside = self.launch(options, SAVER, "save=1", "leave", "await_file=go")
        halos = self.launch(options, BIN / "grid_rank", "save=1", "halos_until=go")
        for job in self.started:
            job.await_text("saved")
        os.killpg(suspended.process.pid, signal.SIGSTOP)
        time.sleep(6)
        os.killpg(suspended.process.pid, signal.SIGCONT)
        (self.folder / "go").touch()
        for job in self.started:
            job.finish()
        for job in (stepping, suspended, outside, halos):
            self.assertNotIn("restart", self.succeeds(job))

    def test_need_a_restart_and_a_sensible_limit(self):
        self.fails(self.launch("--step-timeout 5s", "true"), "needs --max-restarts", status=2)
        job = self.launch("--max-restarts 1 --step-timeout 1s", "true")
        self.assertEqual(job.finish(), 2)
        self.assertIn("2s or more", job.text)


if __name__ == "__main__":
    main_in_a_sandbox()
