"""How the launcher ends ranks, and what becomes of the processes that they have started."""

import os
import signal
import sys
import time

from harness import BIN, GATHER, LaunchTest, main, status_of, wait_for

SAVER = BIN / "saving_rank"


class Filters(LaunchTest):
    def keeps_output(self, script, options="", fault="raise=19@1#0"):
        """Each filter holds all that it gets until its input ends."""
        program = f"{SAVER} restore say=early#0 save=1#0 {fault} barrier#0"
        job = self.launch(f"--nodes 2 --max-restarts 1 --grace 10min {options}", "bash", "-c",
                          "exec >> out$LANDFALL_RANK; " + script.replace("MODEL", program))
        self.assertIn("from step 1", self.succeeds(job))
        for rank in range(2):
            self.assertIn("early", (self.folder / f"out{rank}").read_text())

    def test_outlive_a_paused_rank_whose_script_does_not_go_on(self):
        self.keeps_output("MODEL | tac; touch done$LANDFALL_RANK.$LANDFALL_RESTARTS")
        self.assertFalse((self.folder / "done1.0").exists())

    def test_outlive_a_rank_that_hangs_and_may_be_slow(self):
        self.keeps_output('MODEL | { all=$(cat); sleep 4; echo "$all"; }', "--step-timeout 4s",
                          "await_file=never@1#0")

    def test_may_be_the_wrapper(self):
        self.keeps_output(f"exec {sys.executable} -c 'import subprocess, sys; "
                          "print(subprocess.run(sys.argv[1:], stdout=-1, close_fds=False).stdout)"
                          "' MODEL")


class Archivers(LaunchTest):
    def test_of_a_successful_job_get_the_grace(self):
        job = self.launch("--grace 10min", "sh", "-c", f"{GATHER} await_file=go say=archived &")
        job.await_text("waiting up to 10min (--grace) for what the ranks have left running")
        (self.folder / "go").touch()
        self.assertIn("archived", self.succeeds(job))

    def test_that_outlast_it_are_named(self):
        job = self.launch("--grace 0", "sh", "-c", "sleep 3600 &")
        self.assertIn("whose work may be unfinished: sleep", self.succeeds(job))


class Suspended(LaunchTest):
    def stop(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_for(lambda: all(status_of(pid, "State") == "T" for pid in pids), "the suspension")

    def test_ranks_keep_their_grace_while_the_keeper_runs(self):
        job = self.launch("--grace 10min", GATHER, "block", "say=ready", "await_signal",
                          "await_file=go")
        job.await_text("ready")
        job.process.terminate()
        job.await_text("signal 15")
        self.stop(self.processes("gather_rank"))
        time.sleep(6)  # Longer than a stopped rank lasts after a failure.
        os.killpg(job.process.pid, signal.SIGCONT)
        (self.folder / "go").touch()
        self.stops(job, signal.SIGTERM)


if __name__ == "__main__":
    main()
