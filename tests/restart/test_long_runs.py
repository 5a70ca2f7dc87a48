"""Restarts count anew after progress, and a program can ask whether to stop."""

import re
import signal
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


if __name__ == "__main__":
    main()
