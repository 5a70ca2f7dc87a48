"""Launchers that are all new, hear no old one and find no trace, but have the run's folder."""

import os
import signal

from harness import BIN, main, wait_for
from test_registered import RANK, OutputTest, series


class AllNew(OutputTest):
    def start_pair(self, steps):
        """Each pair has its own ports, and so neither the votes nor the traces of another."""
        self.port += 4
        options = f"--nodes 2 --max-restarts 1 --job sea --checkpoint-dir {self.folder}/saved"
        return [self.launch_node(node, options, "env", f"LD_PRELOAD={BIN}/libfailing_disk.so", RANK,
                                 "restore", "open=a:out{}", "register", *steps.split())
                for node in (0, 1)]

    def start_old(self, sequel):
        old = self.start_pair(f"run_to=150 flush wait_for_disk touch=ready await=wake {sequel}")
        wait_for((self.folder / "ready").exists, "a checkpoint on disk")
        return old

    def signal_all(self, pids, number):
        for pid in pids:
            os.kill(pid, number)

    def assert_whole(self, last):
        self.assertEqual([self.read(f"out{rank}") for rank in (0, 1)], [series(last)] * 2)

    def test_go_on_from_the_disk(self):
        self.start_old("")
        pids = self.processes()
        self.signal_all(pids, signal.SIGSTOP)
        self.signal_all(pids, signal.SIGKILL)
        self.await_end_of_all()
        self.assertIn("checkpoint of step 100",
                      "".join(map(self.succeeds, self.start_pair("run_to=300"))))
        self.assert_whole(300)

    def test_are_refused_beside_the_old_job(self):
        old = self.start_old("run_to=300")
        new = self.start_pair("put=new run_to=300")
        for job in new:
            self.fails(job)
        self.assertIn("is in use", new[0].text + new[1].text)
        (self.folder / "wake").touch()
        for job in old:
            self.succeeds(job)
        self.assert_whole(300)

    def replace_a_suspended_job(self, sequel, more=""):
        (self.folder / "lockless").touch()  # Otherwise it would not look dead.
        old = self.start_old(sequel)
        pids = self.processes()
        self.signal_all(pids, signal.SIGSTOP)
        for job in self.start_pair(f"run_to=300 {more}"):
            self.succeeds(job)
        (self.folder / "wake").touch()
        self.signal_all(pids, signal.SIGCONT)
        for job in old:
            self.fails(job)
        self.assert_whole(300)

    def test_keep_their_output_from_an_old_job_that_wakes(self):
        self.replace_a_suspended_job("put=stale run_to=300")

    def test_and_from_its_restart(self):
        self.replace_a_suspended_job("barrier kill@1")

    def test_also_in_a_file_that_the_old_job_has_never_had(self):
        opens = "close open=a:next{} register"
        self.replace_a_suspended_job(f"{opens} put=stale", f"{opens} put=new")
        self.assertEqual(self.read("next0"), "new\n")


if __name__ == "__main__":
    main()
