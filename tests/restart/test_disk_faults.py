"""Faults of the disk and of its writers that come two at a time, or at the worst moment."""

import shutil
import signal
from pathlib import Path

from harness import main, status_of, wait_for
from test_disk import SAVER, FailingDiskTest
from test_disk_writers import kill_writers

KILL = "barrier raise=9@1#0 barrier"


class Backups(FailingDiskTest):
    """The writers are killed in a write, and ranks before their next call."""

    def lose_writers(self, options, steps, ranks):
        job = self.saver(options, steps)
        job.await_text("the disk has it", ranks)
        self.touch("stalled", "go")
        job.await_text("saved 3", ranks)
        kill_writers(self)
        self.mend("stalled")
        self.touch("end")
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertEqual(self.listing()[0], (3, "whole"), job.text)
        self.assertNotIn("cannot", job.text)

    STEPS = "save=1 wait_for_disk await_file=go save=2 save=3 await_file=end"

    def test_all_ranks_of_the_only_node(self):
        self.lose_writers("--ranks-per-node 2", f"{self.STEPS} raise=9", 2)
        self.assert_restores(3)

    def test_one_rank_while_the_other_starts_a_new_writer(self):
        self.lose_writers("--ranks-per-node 2", f"{self.STEPS} raise=9@1 await_error", 2)

    def test_those_of_every_node(self):
        self.lose_writers("--nodes 3", f"{self.STEPS} raise=9", 3)

    def hold_new_writers(self):
        job = self.saver("--ranks-per-node 2", f"{self.STEPS} on_disk")
        job.await_text("the disk has it", 2)
        self.touch("stalled", "go")
        job.await_text("saved 3", 2)
        kill_writers(self)
        self.mend("stalled")
        self.touch("slow_start", "end")
        wait_for(lambda: len(self.processes("landfall-writer")) == 2, "each rank's new writer")
        return job

    def assert_ends_with_the_last(self, job):
        self.mend("slow_start")
        job.finish()
        self.assertEqual(self.listing()[0], (3, "whole"), job.text)
        self.assertNotIn("killing a writer", job.text)

    def test_one_rank_after_it_has_called_the_new_writer(self):
        job = self.hold_new_writers()
        self.signal_all(self.processes("saving_rank", rank=1), signal.SIGKILL)
        self.assert_ends_with_the_last(job)

    def test_a_new_writer_that_comes_after_another_and_the_backup_exits(self):
        job = self.hold_new_writers()
        (backup,) = self.processes("landfall-backup")
        self.signal_all(self.processes("saving_rank"), signal.SIGKILL)
        wait_for(lambda: not status_of(backup, "Name"), "the backup's end")
        self.touch("one_start")
        wait_for(lambda: len(self.processes("landfall-writer")) == 1, "the first one's end")
        self.assert_ends_with_the_last(job)

    def test_no_rank_but_the_first_is_late_to_call_the_new_writer_as_they_leave(self):
        job = self.saver("--ranks-per-node 2 --silence 1h", f"unfinished {self.STEPS}")
        job.await_text("the disk has it", 2)
        self.touch("slow_rename", "go", "end")
        lease = next(self.dir.glob("*/*/lease"))
        wait_for(lambda: lease.read_bytes()[8] == 1, "the lease to say that the job is closing")
        (writer,) = self.processes("landfall-writer")
        first = self.processes("saving_rank", rank=0)
        self.freeze(first)
        self.signal_all([writer], signal.SIGKILL)
        job.await_text("starting another")
        self.mend("slow_rename")
        self.signal_all(first, signal.SIGCONT)
        self.succeeds(job)
        self.assertEqual(self.listing()[0], (3, "whole"), job.text)

    def test_a_paused_backup_holds_no_pipe_of_a_finished_rank(self):
        job = self.launch(f"--checkpoint-dir {self.dir}", "sh", "-c",
                          f"{SAVER} save=1 await_file=go 2>&1 | cat")
        job.await_text("saved 1")
        self.freeze(self.processes("landfall-backup"))
        self.touch("go")
        self.succeeds(job)

    def test_a_killed_backup_is_replaced_in_silence(self):
        job = self.saver("--ranks-per-node 2", "save=1 await_file=go save_until=end")
        job.await_text("saved 1", 2)
        (first,) = self.processes("landfall-backup")
        self.signal_all([first], signal.SIGKILL)
        self.touch("go")
        wait_for(lambda: set(self.processes("landfall-backup")) - {first}, "another")
        self.touch("end")
        self.assertNotRegex(self.succeeds(job), "writer|cannot")


class Claims(FailingDiskTest):
    def restart_after_stall(self, fault):
        self.touch(fault)
        job = self.saver("--nodes 2 --max-restarts 1", "restore#1 save=2#0 await_error#0 "
                         "save=3 wait_for_disk unfinished")
        job.await_text("saved 2", 2)
        pids = [pid for each in ("landfall-writer", "landfall-backup", "saving_rank")
                for pid in self.processes(each)]
        self.freeze(pids)  # None of them may see the folder once the stall ends.
        self.mend(fault)
        self.signal_all(pids, signal.SIGKILL)
        return self.succeeds(job)

    def test_a_run_that_never_saw_its_folder_claims_it_after_a_restart(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.assertEqual(self.restart_after_stall("stalled").count("the disk has it"), 2)
        self.assert_restores(3)

    def test_but_only_as_a_new_job_may(self):
        self.run_saver("--nodes 2", "save=1")
        self.assertIn("holds a finished run", self.restart_after_stall("unlistable"))
        self.assertEqual(self.listing(), [(1, "whole")])

    def overtake_in_rename(self, old_steps, faults, options, new_steps, new_program=SAVER):
        """The old job is paused, and reports step 9 just before the new one's first rename."""
        self.touch("lockless")
        old = self.saver("--nodes 2", f"{old_steps} say=ready await_file=wake save=9 "
                         "wait_for_disk say=done await_file=end unfinished")
        old.await_text("ready", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        (self.folder / "new").mkdir()
        self.touch(*(f"new/{fault}" for fault in ("lockless", "slow_rename", *faults)))
        new = self.launch(f"--nodes 2 {options} --checkpoint-dir {self.dir}", "env",
                          "-C", "new", new_program, *new_steps.split())
        wait_for((self.folder / "new/renaming").exists, "the rename")
        self.signal_all(writers, signal.SIGCONT)
        self.touch("wake")
        old.await_text("done", 2)
        self.assertNotIn("lacks it", old.text)
        return old, new

    def test_a_job_that_has_given_way_within_its_rename_stays_out_after_a_restart(self):
        old, new = self.overtake_in_rename(
            "save=1 wait_for_disk", ["full"], "--max-restarts 1",
            "say=again#1 await_file=go#1 restore#1 save=2#0 await_file=kill "
            f"{KILL} save=3 wait_for_disk unfinished")
        new.await_text("saved 2", 2)
        self.mend("new/slow_rename")
        wait_for(lambda: list(self.dir.glob("*/*/taken-by-*")), "its mark")
        self.touch("new/kill")
        new.await_text("again", 2)
        self.mend("new/full")
        self.touch("new/go", "end")
        self.succeeds(old)
        self.assertIn("the disk lacks it", self.succeeds(new))
        self.assert_restores(9)

    def test_a_restore_checks_whose_checkpoint_has_come_during_the_claim(self):
        (self.folder / "other").symlink_to(SAVER)
        old, new = self.overtake_in_rename("restore", [], "", "restore", "../other")
        self.mend("new/slow_rename")
        new.finish()
        self.touch("end")
        self.succeeds(old)
        self.assertIn("belongs to another job", new.text)
        self.assertNotIn("restored", new.text)

    def test_a_passing_error_as_a_restore_opens_the_folder_is_worth_a_restart(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        script = (f"[ $LANDFALL_RESTARTS = 0 ] || rm -f unopenable; LANDFALL_JOB=sea {SAVER} "
                  "exit_on_error restore")
        self.touch("unopenable")
        job = self.launch(f"--nodes 2 --max-restarts 1 --checkpoint-dir {self.dir}",
                          "sh", "-c", script)
        self.assertRegex(self.succeeds(job), "(?s)Input/output error.*restored 1 whole")

    def test_after_one_in_the_first_checkpoint_a_later_writer_still_gets_the_folder(self):
        self.run_saver("--nodes 1", "save=1 unfinished")
        self.touch("unopenable")
        job = self.saver("--nodes 1", "save=2 await_file=go save=3 wait_for_disk")
        job.await_text("saved 2")
        kill_writers(self)
        self.mend("unopenable")
        self.touch("go")
        self.assertIn("the disk has it", self.succeeds(job))


def hash_of(*values):
    """As in base/hash.hpp."""
    result = 0
    for value in values:
        result = ((result ^ value) + 0x9e3779b97f4a7c15) % 2**64
        for shift, factor in (30, 0xbf58476d1ce4e5b9), (27, 0x94d049bb133111eb), (31, 1):
            result = (result ^ result >> shift) * factor % 2**64
    return result


class Names(FailingDiskTest):
    def test_those_of_the_sockets_do_not_follow_from_the_command_lines_that_all_can_read(self):
        job = self.saver("--nodes 2", "save=1 await_file=go")
        job.await_text("saved 1", 2)
        sockets = Path("/proc/net/unix").read_text()
        lines = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                 for pid in self.processes("landfall-writer")]
        self.touch("go")
        self.succeeds(job)
        self.assertEqual(len(lines), 2)
        for words in lines:
            self.assertFalse(f"landfall-{hash_of(int(words[4]), int(words[5])):016x}" in sockets)


class Renames(FailingDiskTest):
    def test_those_that_fail_are_told_lose_nothing_and_are_tried_again(self):
        job = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 wait_for_disk "
                         "on_disk await_file=end wait_for_disk unfinished")
        job.await_text("the disk has it", 2)
        self.touch("unrenamable", "go")
        job.await_text("on disk: 1", 2)
        self.assertEqual(job.text.count("the disk lacks it"), 2, job.text)
        self.assertRegex(job.text, "step 2 does not reach the disk: cannot rename")
        self.assertEqual([each for each in self.listing() if "whole" in each], [(1, "whole")])
        self.mend("unrenamable")
        self.touch("end")
        self.assertEqual(self.succeeds(job).count("the disk has it"), 4, job.text)
        self.assert_restores(2)


class Mpirun(FailingDiskTest):
    def test_a_write_that_has_stalled_beyond_the_grace_outlives_sigterm(self):
        if not shutil.which("mpirun.openmpi"):
            self.cannot_run("Open MPI is not installed")
        job = self.start("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to",
                         "none", "-np", 2, SAVER,
                         *"save=1 await_file=go save=2 await_error".split(),
                         env={"LANDFALL_CHECKPOINT_DIR": str(self.dir), "LANDFALL_GRACE": "15s",
                              "TMPDIR": str(self.folder)})
        job.await_text("saved 1", 2)
        self.touch("stalled", "go")
        job.await_text("saved 2", 2)
        job.await_text("step 2 is not on disk")
        ranks = self.processes("saving_rank")
        job.process.terminate()
        wait_for(lambda: all(status_of(pid, "State") in "Z" for pid in ranks), "the ranks' end")
        self.mend("stalled")
        self.await_end_of_all()
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])


if __name__ == "__main__":
    main()
