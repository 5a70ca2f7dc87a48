"""MPI programs in a script, some with an output server."""

import os
import shutil
import signal
import time

from harness import BIN, FINISHED_BEFORE, LANDFALL, main
from test_exits import ExitTest
from test_mpi_endings import MODEL, ON_ONE_MACHINE

MEMBER = BIN / "member_model"


class Members(ExitTest):
    def run_script(self, script, launchers=1, options=""):
        line = (f"--nodes 2 --checkpoint-dir {self.dir} {options}", *ON_ONE_MACHINE,
                "LANDFALL_JOB=sea", "sh", "-c", script)
        if launchers == 1:
            return [self.launch(*line)]
        return [self.launch_node(node, *line) for node in range(2)]

    def test_the_launcher_spares_the_filter_of_an_earlier_one(self):
        for who in "all", "first":
            self.begin_afresh()
            job, = self.run_script(f"({MEMBER} {who} && {MODEL} abort && true) | sort")
            self.fails(job, "MPI_Abort", status=7)
            self.assertEqual(job.text.count("forecast"), 2, job.text)

    def test_a_server_does_not_make_a_later_failure_run_one_again(self):
        for launchers in 1, 2:
            for rest in "plain && exit 7", "abort":
                self.begin_afresh()
                for job in self.run_script(f"{MEMBER} first && {MODEL} {rest}", launchers,
                                           "--max-restarts 1"):
                    self.fails(job)
                    self.assertEqual(job.text.count("forecast"), 2 // launchers, job.text)

    def test_one_with_a_server_is_finished_once_its_line_has_succeeded(self):
        script = f"""[ -e asked$LANDFALL_RANK ] && exit
            {MEMBER} first && {LANDFALL} finished && touch asked$LANDFALL_RANK && echo asked &&
            exec sleep 600"""
        for launchers, options in (1, ""), (2, ""), (2, "--max-restarts 1"):
            self.begin_afresh()
            for job in self.run_script(script, launchers, options):
                job.await_text("asked", 2 // launchers)
            self.kill_everything()
            self.assertEqual(self.finished(), 1)
            for job in self.run_script(script, launchers, options):
                self.succeeds(job)
            self.assertEqual(self.finished(), 0)
            for rank in 0, 1:
                (self.folder / f"asked{rank}").unlink()

    def test_the_repeat_of_a_finished_line_starts_no_server_either(self):
        for launchers, options in (1, ""), (2, ""), (2, "--max-restarts 1"):
            self.begin_afresh()
            for count, status in (2, 0), (0, FINISHED_BEFORE):
                jobs = self.run_script(f"{MEMBER} first && echo converted", launchers, options)
                for job in jobs:
                    self.assertEqual(job.finish(), status, job.text)
                text = "".join(job.text for job in jobs)
                self.assertEqual((text.count("forecast"), text.count("converted")), (count, count))

    def test_one_that_gives_up_behind_a_pipe_has_not_finished(self):
        self.need_statuses_within_scripts()
        job, = self.run_script(f"{MEMBER} none | cat; {LANDFALL} finished; echo answer $?")
        self.assertEqual(self.succeeds(job).count("answer 1"), 2, job.text)


class Suspensions(ExitTest):
    def assert_resumes(self, when, startup_timeout, pause):
        job = self.launch(f"--nodes 2 --startup-timeout {startup_timeout}", *ON_ONE_MACHINE,
                          BIN / "suspended_model", when)
        job.await_text("ready", 2)
        ranks = self.processes("suspended_model")
        for pid in ranks:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(pause)
        for pid in ranks:
            self.assertNotIn("has been stopped", job.text)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.5)  # The launcher looks in between.
        self.touch("go")
        self.succeeds(job)

    def test_mpi_ranks_may_resume_one_by_one(self):
        self.assert_resumes("after", "1h", pause=7)

    def test_a_job_and_its_server_may_outlast_the_startup_timeout(self):
        self.assert_resumes("within", "20s", pause=24)


class SharedFiles(ExitTest):
    def test_one_of_mpi_io_has_each_record_once(self):
        records = "".join(f"{step:3} {rank:3}\n" for step in range(1, 31) for rank in range(2))
        for fatal in 7, 17:
            job = self.launch("--nodes 2 --job sea --max-restarts 1 --grace 1s", *ON_ONE_MACHINE,
                              BIN / "sharing_model", str(fatal))
            self.assertIn("restart 1 of", self.succeeds(job))
            self.assertEqual((self.folder / "floats").read_text(), records)
            (self.folder / "floats").unlink()

    def test_jobs_of_one_launch_and_name_share_no_journal(self):
        self.succeeds(self.launch("--nodes 2 --job sea --max-restarts 1", *ON_ONE_MACHINE,
                                  BIN / "sharing_model", "0", "apart"))
        for name in "ocean", "ice":
            self.assertEqual((self.folder / name).read_text(),
                             "".join(f"{step:3}   0\n" for step in range(1, 31)))

    def test_such_jobs_may_be_two_programs(self):
        for rank in range(2):
            shutil.copy(BIN / "sharing_model", self.folder / f"model{rank}")
        self.succeeds(self.launch("--nodes 2 --job sea --max-restarts 1", *ON_ONE_MACHINE,
                                  "sh", "-c", "exec ./model$LANDFALL_RANK 0 apart"))
        self.assertEqual((self.folder / "ice").read_text().count("\n"), 30)


if __name__ == "__main__":
    main()
