"""Restarts count anew after progress, and a program can ask whether to stop."""

import os
import re
import signal
import sys
import time

from harness import BIN, STOPPED, LaunchTest, main

GRID = BIN / "grid_rank"


class Progress(LaunchTest):
    def steps(self, labels):
        """Each attempt but the last restores, saves under its label, and dies."""
        return ["restore"] + [word for attempt, label in enumerate(labels) for word in (
            f"save={label}#{attempt}", "barrier", f"die@1#{attempt}", "barrier")]

    def test_gives_all_restarts_back(self):
        text = self.succeeds(self.launch("--nodes 2 --max-restarts 1", GRID, *self.steps("1234")))
        self.assertEqual(re.findall(r"restart (\d of \d) from step (\d)", text),
                         [(f"{n} of {n}", str(n)) for n in (1, 2, 3, 4)])

    def test_on_several_machines(self):
        jobs = [self.launch_node(node, "--nodes 3 --max-restarts 1", GRID, *self.steps("123"))
                for node in range(3)]
        for job in jobs:
            self.assertIn("restored 3 whole", self.succeeds(job))

    def test_may_begin_below_zero(self):
        labels = [2 ** 64 - 2, 2 ** 64 - 1, 0, 1]
        job = self.launch("--nodes 2 --max-restarts 1", GRID, *self.steps(labels))
        self.assertIn("restart 2 of 2 from step -1:", self.succeeds(job))

    def test_is_no_step_that_was_reached_before(self):
        job = self.launch("--nodes 2 --max-restarts 2", GRID, *self.steps("5455"))
        self.fails(job, "no restart is left (--max-restarts 2)")
        self.assertEqual(job.text.count("landfall: restart"), 2, job.text)

    def test_attempts_that_fail_at_once_back_off(self):
        began = time.monotonic()
        job = self.launch("--max-restarts 5", "false")
        self.fails(job, "no restart is left")
        self.assertGreaterEqual(time.monotonic() - began, 0.5 + 1 + 2 + 4)


class Stops(LaunchTest):
    def ask(self, steps, status, answers, env=None):
        job = self.launch("--nodes 2", GRID, *steps.split(), env=env)
        self.assertEqual(job.finish(), status, job.text)
        for rank in (0, 1):
            self.assertEqual(re.findall(f"rank {rank}: (.*)", job.text), answers)
        return job.text

    def test_all_ranks_stop_for_the_signal_of_one(self):
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1):
            self.ask(f"ask=0 raise={int(number)}@1 ask=0", STOPPED, ["goes on", "stops"])

    def test_the_programs_own_handler_still_runs(self):
        self.assertIn("handled", self.ask(f"handle ask=0 raise={int(signal.SIGUSR1)}@0 ask=0",
                                          STOPPED, ["goes on", "stops"]))

    def test_the_end_of_the_allocation(self):
        end = {"SLURM_JOB_END_TIME": str(int(time.time()) + 1000)}
        self.ask("ask=60", 0, ["goes on"], end)
        self.ask("ask=60 ask=2000", STOPPED, ["goes on", "stops"], end)

    def test_the_next_shift_loses_no_step(self):
        options = "--nodes 2 --checkpoint-dir saved"
        job = self.launch(options, GRID, "ask=0", "run")
        job.await_text("running", 2)
        job.process.send_signal(signal.SIGUSR1)
        self.assertEqual(job.finish(), STOPPED, job.text)
        step = re.search(r"saved (\d+)", job.text)[1]
        text = self.succeeds(self.launch(options, GRID, "restore"))
        self.assertIn(f"restored {step} whole", text)


class StopRequests(LaunchTest):
    def stop(self, options, *command, to_group=False):
        job = self.launch(f"--nodes 2 {options}", *command)
        job.await_text("ready", 2)
        (os.killpg if to_group else os.kill)(job.process.pid, signal.SIGUSR1)
        self.assertEqual(job.finish(), STOPPED, job.text)
        return job.text

    def test_wait_for_ranks_that_have_yet_to_ask(self):
        """The signal that follows shows that the launcher has had the first."""
        job = self.launch("--nodes 2", "sh", "-c", "trap 'go=1' USR2; echo ready; "
                          f"until [ $go ]; do sleep 0.02; done; exec {GRID} ask=0")
        job.await_text("ready", 2)
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            job.process.send_signal(number)
        self.assertEqual(job.finish(), STOPPED, job.text)

    def test_reach_a_rank_that_blocks_all_signals_and_reads_them(self):
        program = """import ctypes, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
signals = ctypes.CDLL(None).signalfd(-1, b"\\xff" * 128, 0)
print("ready", flush=True)
print("signal", os.read(signals, 128)[0])"""
        job = self.launch("", sys.executable, "-c", program)
        job.await_text("ready")
        job.process.send_signal(signal.SIGUSR1)
        self.assertIn(f"signal {int(signal.SIGUSR1)}", self.succeeds(job))

    def test_outlast_a_restart(self):
        text = self.stop("--max-restarts 1", GRID, "ask=0", "say=ready#0", "run#0", "die@1#0",
                         "barrier", "run")
        self.assertIn("restart 1 of 1", text)

    def test_also_those_of_one_rank_on_a_machine_that_is_then_lost(self):
        steps = (f"ask=0#0 raise={int(signal.SIGUSR1)}@1#0 ask=0#0 save=1#0 await_file=never#0 "
                 "restore run").split()
        jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 1", GRID, *steps)
                for node in range(3)]
        jobs[1].await_text("saved 1")
        jobs[1].process.terminate()
        jobs.pop(1).finish()
        for job in jobs:
            self.assertEqual(job.finish(), STOPPED, job.text)

    def test_for_all_processes_may_end_a_script(self):
        self.stop("", "sh", "-c", f"{GRID} ask=0 say=ready run; exit", to_group=True)

    def test_and_the_reader_of_the_log(self):
        self.stop("--checkpoint-dir saved", "sh", "-c",
                  f"{GRID} ask=0 say=ready run_aloud | cat", to_group=True)
        self.assertRegex(self.succeeds(self.launch("--nodes 2 --checkpoint-dir saved", GRID,
                                                   "restore")), r"restored \d+ whole")

    def test_are_none_in_a_forked_child(self):
        self.assertIn("has died", self.succeeds(self.launch("", GRID, "ask=0", "end_a_child")))


if __name__ == "__main__":
    main()
