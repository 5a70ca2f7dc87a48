"""MPI programs whose launcher learns of MPI_Finalize late, and hosts that are lost."""

import os
import signal

from harness import BIN, LANDFALL, LaunchTest, main
from test_hosts import SAVER, HostsTest

MODEL = BIN / "late_finalize"
ON_ONE_MACHINE = ("env", "UCX_TLS=self,sm")


class LateFinalize(LaunchTest):
    def run_models(self, how):
        for preload in ((), ("LD_PRELOAD=" + os.environ["MPI_PRELOAD"],)):
            (self.folder / "finalized").unlink(missing_ok=True)
            yield self.launch("--nodes 2 --max-restarts 1",
                              *ON_ONE_MACHINE, *preload, MODEL, how)

    def test_exec_after_it_is_no_failure(self):
        for job in self.run_models("exec"):
            self.assertEqual(self.succeeds(job).count("result"), 1)

    def test_a_death_after_it_lets_the_others_finish(self):
        for job in self.run_models("die"):
            self.fails(job, "rank 1 (node 1) was killed")
            self.assertEqual(job.text.count("result"), 1, job.text)

    def test_also_those_that_were_still_within_it(self):
        job = self.launch("--nodes 2 --grace 2s", *ON_ONE_MACHINE, MODEL, "outlive")
        self.fails(job, "rank 1 (node 1) was killed")
        self.assertIn("result", job.text)

    def test_the_launchers_library_follows_the_users(self):
        job = self.launch("", "printenv", "LD_PRELOAD", env={"LD_PRELOAD": "libm.so.6"})
        self.assertRegex(self.succeeds(job), r"^libm.so.6:/\S+/finalize-report.so\n$")

    def test_a_rank_that_joins_no_job_has_finished_once_it_has_finalized(self):
        self.succeeds(self.launch("--nodes 2", *ON_ONE_MACHINE, "sh", "-c",
                                  f"{MODEL} plain | cat; {LANDFALL} finished"))


class AfterAJob(LaunchTest):
    def give_up(self, options):
        job = self.launch(f"--nodes 2 {options}", *ON_ONE_MACHINE, "sh", "-c",
                          f"{SAVER} leave say=forecast && {MODEL} abort && true")
        self.fails(job, "MPI_Abort", status=7)
        return job.text

    def test_a_failed_mpi_program_does_not_run_it_again(self):
        self.assertEqual(self.give_up("--max-restarts 1").count("forecast"), 2)

    def test_the_launcher_ends_it_and_not_only_its_script(self):
        self.assertNotIn("has returned", self.give_up("--checkpoint-dir saved"))


class UnreadablePrograms(LaunchTest):
    def test_are_watched_within_their_scripts(self):
        job = self.launch_unreadable(MODEL, "--nodes 2 --max-restarts 1",
                                     "UCX_TLS=self,sysv ./model wait; exit")
        job.await_text("ready", 2)
        os.kill(self.processes("model", rank=1)[0], signal.SIGSTOP)
        self.assertIn("uses MPI, and has been stopped", self.succeeds(job))


class OwnJobs(LaunchTest):
    def terminated(self, when):
        job = self.launch("--nodes 2", *ON_ONE_MACHINE, "LD_PRELOAD=" + os.environ["MPI_PRELOAD"],
                          BIN / "joining_model", when)
        job.await_text("ready", 2)
        job.process.terminate()
        return job

    def test_and_not_that_of_the_preload_say_whether_a_signal_came_in_time(self):
        self.succeeds(self.terminated("after"))
        self.stops(self.terminated("before"), signal.SIGTERM)


class LostHosts(HostsTest):
    def lose(self, hosts, victim, *command):
        job = self.on_hosts(f"--hosts n[0-{hosts}] --spare-nodes 1 --max-restarts 3", *command)
        job.await_text("ready", hosts)
        self.kill_host(f"n{victim}")
        self.assertIn(f"launcher {hosts} replaces launcher {victim}", self.succeeds(job))
        return job.text

    def test_of_an_mpi_program_are_replaced(self):
        self.assertEqual(self.lose(2, 1, *ON_ONE_MACHINE, MODEL, "wait").count("result"), 1)

    def test_that_are_followers_are_replaced(self):
        text = self.lose(9, 5, SAVER, "restore", "save=1#0", "say=ready", "await_error#0")
        self.assertEqual(text.count("restored 1 whole"), 9, text)


if __name__ == "__main__":
    main()
