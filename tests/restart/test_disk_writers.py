"""That the last checkpoint reaches the disk, and that every node can use the folder."""

import re
import signal
import subprocess

from harness import main, status_of, wait_for
from test_disk import SAVER, DiskTest, FailingDiskTest


def kill_writers(test):
    writers = test.processes("landfall-writer")
    test.signal_all(writers, signal.SIGKILL)
    # A zombie's other threads may still hold its sockets.
    wait_for(lambda: all(status_of(pid, "Threads") in ("", "1") and status_of(pid, "State") in "Z"
                         for pid in writers), "the end of the writers")


class LostWriters(DiskTest):
    def pause_writer_until(self, last, ending):
        job = self.saver("--ranks-per-node 2 --network none",
                         "save=1 wait_for_disk unfinished await_file=go "
                         + "".join(f"save={step} " for step in range(2, last + 1))
                         + f"await_file=end {ending}")
        job.await_text("the disk has it", 2)
        self.freeze(self.processes("landfall-writer"))
        self.touch("go")
        job.await_text(f"saved {last}", 2)
        return job

    def assert_ends_with(self, job, step):
        self.touch("end")
        self.succeeds(job)
        self.assertEqual(self.listing()[0], (step, "whole"))

    def test_one_that_is_killed_after_the_last_checkpoint_is_replaced(self):
        job = self.pause_writer_until(2, "leave")
        kill_writers(self)
        self.assert_ends_with(job, 2)

    def test_the_launcher_tells_of_one_while_the_ranks_compute(self):
        job = self.pause_writer_until(2, "leave")
        kill_writers(self)
        job.await_text("a writer of checkpoints was killed")
        self.assert_ends_with(job, 2)

    def test_also_for_a_program_that_polls(self):
        job = self.pause_writer_until(2, "await_on_disk=2")
        kill_writers(self)
        self.assert_ends_with(job, 2)

    def test_one_that_was_paused_gets_what_found_its_socket_full(self):
        job = self.pause_writer_until(300, "leave")
        self.signal_all(self.processes("landfall-writer"), signal.SIGCONT)
        self.assert_ends_with(job, 300)


class Waits(FailingDiskTest):
    def test_a_writer_that_is_killed_in_a_restore_is_replaced_by_any_rank(self):
        self.run_saver("--ranks-per-node 2", "resize=1@0 save=1 unfinished")
        for _ in range(4):  # The first rank may happen to be served last.
            self.touch("fatal_read")
            text = self.run_saver("--ranks-per-node 2", "resize=1@0 restore unfinished")
            self.assertEqual(text.count("restored 1 whole"), 2, text)
            self.assertIn("starting another", text)

    def test_all_nodes_follow_one_whose_part_fails_after_the_next_checkpoint(self):
        job = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 save=3 "
                         "await_on_disk=3")
        job.await_text("the disk has it", 2)
        self.touch("stalled", "second_fails_on_1", "go")
        job.await_text("saved 3", 2)
        self.mend("stalled")
        self.assertIn("step 2 does not reach the disk", self.succeeds(job))

    def test_a_writer_that_fails_to_start_is_tried_again(self):
        job = self.saver("--nodes 1", "save=1 wait_for_disk await_file=go save=2 await_file=end "
                         "save=3 unfinished")
        job.await_text("the disk has it")
        kill_writers(self)
        self.touch("unstartable", "go")
        job.await_text("saved 2")
        self.mend("unstartable")
        self.touch("end")
        self.succeeds(job)
        self.assertEqual(self.listing()[0], (3, "whole"))

    def test_all_nodes_await_a_slow_claim_as_the_job_ends(self):
        self.touch("stalled")
        job = self.saver("--nodes 3", "save=1 unfinished")
        job.await_text("saved 1", 3)
        with self.assertRaises(subprocess.TimeoutExpired):
            job.process.wait(3)
        self.mend("stalled")
        self.succeeds(job)
        self.assertEqual(self.listing(), [(1, "whole")])

    def test_a_restored_checkpoint_is_awaited_through_a_long_sync(self):
        self.run_saver("--nodes 1", "save=1 wait_for_disk save=2 unfinished")
        (self.newest() / "part-0").unlink()
        self.touch("slow_records")
        text = self.run_saver("--nodes 1", "restore on_disk wait_for_disk")
        self.assertIn("the disk has it", text)
        self.assertNotIn("on disk: 2", text)

    def start_alone(self, steps, **variables):
        job = self.start(SAVER, "save=1", "await_file=go", *steps.split(),
                         env={"LANDFALL_CHECKPOINT_DIR": str(self.dir), **variables})
        job.await_text("saved 1")
        wait_for(lambda: list(self.dir.glob("*/*/was-whole")), "the first checkpoint")
        self.touch("stalled", "go")
        return job

    def test_without_our_launcher_a_checkpoint_returns_once_it_is_on_disk(self):
        job = self.start_alone("say=begins save=2 await_file=never")
        job.await_text("begins")
        with self.assertRaises(subprocess.TimeoutExpired):
            job.process.wait(0.5)
        kill_writers(self)
        self.assertNotIn("saved 2", job.text)
        self.mend("stalled")
        job.await_text("saved 2")
        self.kill_everything()  # As srun does.
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])

    def test_a_stall_then_holds_up_one_checkpoint_and_the_exit(self):
        job = self.start_alone("save=2 save=3 save=4 await_file=end exit_in_order",
                               LANDFALL_GRACE="8s")
        job.await_text("saved 4")
        self.assertEqual(job.text.count("is not on disk"), 1, job.text)
        self.touch("end")
        with self.assertRaises(subprocess.TimeoutExpired):
            job.process.wait(0.3)
        self.mend("stalled")
        self.succeeds(job)
        self.kill_everything()
        self.assertEqual(self.listing()[0], (4, "whole"))


class Terminations(FailingDiskTest):
    def start_alone(self, *steps):
        return self.start(SAVER, *steps, env={"LANDFALL_CHECKPOINT_DIR": str(self.dir),
                                              "LANDFALL_JOB": "sea", "LANDFALL_GRACE": "300s"})

    def assert_sigterm_keeps_the_last(self, job):
        job.await_text("saved 2")
        job.process.terminate()
        self.assertEqual(job.process.wait(200), -signal.SIGTERM)
        self.kill_everything()  # As srun does.
        job.finish()
        last = int(re.findall(r"saved (\d+)", job.text)[-1])
        self.assertIn((last, "whole"), self.listing())

    def test_a_second_job_keeps_its_checkpoint_once_the_first_has_left(self):
        job = self.start_alone("restore", "outlast")
        job.await_text("outlasts")
        self.touch("slow_syncs", "go")
        self.assert_sigterm_keeps_the_last(job)

    def test_a_model_on_a_thread_ends_with_its_checkpoint_on_disk(self):
        self.touch("slow_syncs")
        job = self.start_alone("save_on_thread")
        self.assert_sigterm_keeps_the_last(job)
        self.assertNotIn("starting another", job.text)


class Sharing(FailingDiskTest):
    def launch_in(self, folder, options, steps):
        return self.launch(options, "sh", "-c", f"LANDFALL_CHECKPOINT_DIR={self.dir}/{folder} "
                           f"exec {SAVER} {steps}")

    def test_a_node_that_may_not_write_is_refused(self):
        self.touch("read_only_on_1")
        text = self.run_saver("--nodes 2", "restore")
        for rank in range(2):
            self.assertRegex(text, f"rank {rank}: invalid_argument: .*Read-only file system")

    def test_a_restart_on_a_node_with_another_folder_says_so_and_goes_on(self):
        for node in range(2):
            text = self.succeeds(self.launch_in(
                f"{node}-$((LANDFALL_RESTARTS == 1 && LANDFALL_RANK == {node}))",
                "--nodes 2 --max-restarts 1",
                "restore save=1#0 barrier raise=9@1#0 barrier save=2 unfinished"))
            self.assertIn("that all nodes share", text)
            self.assertEqual(text.count("saved 2"), 2, text)
            self.assertNotIn("step 2 is on disk", text)

    def test_so_does_a_job_whose_claim_came_late(self):
        self.touch("full")
        job = self.launch_in("$LANDFALL_RANK", "--nodes 2", "save_until=end")
        job.await_text("saved 1\n", 2)
        self.mend("full")
        job.await_text("that all nodes share")
        self.touch("end")
        self.succeeds(job)


if __name__ == "__main__":
    main()
