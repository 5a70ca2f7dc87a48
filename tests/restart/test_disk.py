"""Checkpoints in --checkpoint-dir, with real processes and files."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from harness import (BIN, FINISHED_BEFORE, LANDFALL, STOPPED, LaunchTest, environment_of,
                     is_stopped, main, status_of, wait_for)

SAVER = str(BIN / "saving_rank")
SAMPLES = Path(__file__).parent / "samples"
RESTORE_SAMPLE = "resize_as_saved restore"


class DiskTest(LaunchTest):
    def setUp(self):
        super().setUp()
        # In memory, since a crowded machine's disk can stall for longer than the job would wait.
        disk = tempfile.TemporaryDirectory(dir="/dev/shm")
        self.addCleanup(disk.cleanup)
        self.dir = Path(disk.name) / "saved"

    def saver(self, options, steps, name="sea", **keywords):
        """The job has a name, so that each run may have other steps."""
        return self.launch(f"{options} --checkpoint-dir {self.dir}", "env", f"LANDFALL_JOB={name}",
                           SAVER, *steps.split(), **keywords)

    def run_saver(self, *arguments, **keywords):
        return self.succeeds(self.saver(*arguments, **keywords))

    def assert_restores(self, step, layout="--nodes 2", ranks=2, **keywords):
        text = self.run_saver(layout, "restore unfinished", **keywords)
        self.assertEqual(text.count(f"restored {step} whole"), ranks, text)
        self.assertEqual(text.count("going back to the "), 1, text)
        return text

    def assert_refuses(self, reason, layout="--nodes 2", steps="restore", **keywords):
        text = self.run_saver(layout, steps, **keywords)
        self.assertRegex(text, f"rank 1: mismatch: .*{reason}")
        self.assertNotRegex(text, "restored|rank .: saved")
        return text

    def follow_advice(self, text):
        words = shlex.split(re.search("`landfall (checkpoints .*?)`", text)[1])
        self.succeeds(self.start(LANDFALL, *words))

    def unpack_sample(self, name):
        shutil.copytree(SAMPLES / "format-1-with-lineage" / name, self.dir)

    def listing(self, status=0):
        done = subprocess.run([LANDFALL, "checkpoints", self.dir, "--json"], capture_output=True)
        self.assertEqual(done.returncode, status, done)
        return [(each.get("step"), each["state"]) for job in json.loads(done.stdout)["jobs"]
                for each in job["checkpoints"]]

    def newest(self):
        return max(self.dir.glob("*/checkpoint-*"))

    def signal_all(self, pids, number):
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def freeze(self, pids):
        self.signal_all(pids, signal.SIGSTOP)
        wait_for(lambda: all(status_of(pid, "State") in "Z" or is_stopped(pid) for pid in pids),
                 "the pause")

    def kill_everything(self):
        pids = set()
        while fresh := set(self.processes()) - pids:  # A script may just have started a command.
            self.freeze(sorted(fresh))
            pids |= fresh
        self.signal_all(sorted(pids), signal.SIGKILL)
        self.await_end_of_all()

    def touch(self, *names):
        for name in names:
            (self.folder / name).touch()


class Resuming(DiskTest):
    def test_what_is_reported_on_disk_outlives_every_process_and_the_layout(self):
        job = self.saver("--ranks-per-node 3,1,2",
                         "on_disk save=1 save=2 await_on_disk=2 on_disk await_file=never")
        job.await_text("on disk: 2", 6)
        self.assertEqual(job.text.count("on disk: nothing"), 6)
        self.kill_everything()
        self.assertEqual(sorted(os.listdir(self.newest())),
                         ["part-0", "part-1", "part-2", "record", "was-whole"])
        for layout in ("--ranks-per-node 6", "--nodes 6 --max-restarts 1"):
            self.assert_restores(2, layout, 6)

    def test_only_the_newest_two_stay_whatever_their_steps(self):
        self.run_saver("--nodes 2", " ".join(f"save={step} wait_for_disk" for step in (5, 6, 9, 3))
                       + " unfinished")
        self.assertEqual(self.listing(), [(3, "whole"), (9, "whole")])
        self.assert_restores(3)
        self.assertEqual(self.listing(), [(3, "whole"), (9, "whole")])

    def test_sizes_come_from_the_disk_and_wrong_ones_lose_nothing(self):
        self.run_saver("--nodes 2", "resize=1500000@1 save=4 unfinished")
        self.assertIn("but saved 12000000 bytes", self.run_saver("--nodes 2", "restore"))
        text = self.run_saver("--nodes 2", "restore resize_as_saved restore on_disk wait_for_disk "
                              "restore save=5 save=6 save=7 wait_for_disk restore")
        for line, count in (("restored 4 whole", 4), ("on disk: 4", 2), ("the disk has it", 4),
                            ("restored 7 whole", 2)):
            self.assertEqual(text.count(line), count, text)

    def test_without_a_folder_nothing_is_on_disk(self):
        text = self.succeeds(self.start(SAVER, "save=1", "on_disk", "wait_for_disk", "unfinished"))
        self.assertIn("on disk: nothing\nrank 0: the disk lacks it", text)

    def test_a_restart_prefers_memory_and_goes_on_writing(self):
        text = self.run_saver("--nodes 2 --max-restarts 1", "restore save=1#0 raise=9@1#0 barrier "
                              "save=2 wait_for_disk unfinished")
        self.assertEqual(text.count("restored 1 whole"), 2, text)
        self.assertNotIn("going back", text)
        self.assert_restores(2)

    def test_the_sample_of_format_1_opens(self):
        shutil.copytree(SAMPLES / "format-1", self.dir)
        self.assertEqual(self.listing(), [(8, "whole"), (7, "whole")])
        text = self.run_saver("--nodes 3", "resize_as_saved restore")
        self.assertEqual(text.count("restored 8 whole"), 3, text)

    def test_brinewave_ends_with_the_same_field(self):
        model = [BIN / "brinewave", "--steps", 600, "--checkpoint-every", 20, "--no-picture"]
        undisturbed = self.succeeds(self.launch("--ranks-per-node 4", *model))
        # The delay keeps it from finishing before the signal.
        job = self.launch(f"--nodes 2 --ranks-per-node 2 --checkpoint-dir {self.dir} "
                          "--network delay=20ms", *model)
        wait_for(lambda: list(self.dir.glob("*/checkpoint-*/record")), "a checkpoint")
        job.process.terminate()
        self.assertEqual(job.finish(), 143)
        text = self.succeeds(self.launch(f"--ranks-per-node 4 --checkpoint-dir {self.dir}", *model))
        self.assertIn("resumed after step", text)
        self.assertIn(undisturbed[undisturbed.index("Field hash"):].splitlines()[0], text)


class C(DiskTest):
    program = "c_in_shifts"

    def test_the_example_goes_on_in_three_shifts(self):
        line = (f"--nodes 2 --checkpoint-dir {self.dir}", BIN / self.program)
        for step, status in (40, STOPPED), (80, STOPPED), (100, 0):
            job = self.launch(*line)
            self.assertEqual(job.finish(), status, job.text)
            self.assertIn(f"the sum is {step * (step + 1) // 2}, and the disk has step {step}",
                          job.text)
        job = self.launch(*line)
        self.assertEqual(job.finish(), FINISHED_BEFORE, job.text)
        self.assertNotIn("the sum is", job.text)


class Fortran(C):
    program = "fortran_in_shifts"


class Owners(DiskTest):
    def test_another_job_is_refused_and_changes_nothing(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        before = sorted(self.dir.rglob("*"))
        self.assert_refuses("had 2 ranks, and this one has 3", "--nodes 3")
        self.assert_refuses("job 'sea' has not finished", name="ice")
        self.assert_refuses("without a name", steps="save=2", name="")
        other = self.folder / "other"
        other.symlink_to(SAVER)
        job = self.launch(f"--nodes 2 --max-restarts 9 --checkpoint-dir {self.dir}", "env",
                          "LANDFALL_JOB=sea", other, "exit_on_error", "restore")
        self.fails(job, "no restart can cure", "ran the program 'saving_rank'")
        self.assertEqual(sorted(self.dir.rglob("*")), before)

    def test_a_finished_run_is_resumed_only_on_the_users_word(self):
        self.run_saver("--nodes 2", "save=1")
        self.assert_refuses("holds a finished run")
        self.assertIn("restored nothing", self.run_saver("--nodes 2", "restore save=2", name="ice"))
        self.succeeds(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"))
        self.assert_restores(1)

    def test_a_run_in_which_any_rank_leaves_and_then_fails_has_not_finished(self):
        self.fails(self.saver("--nodes 2", "save=1 leave exit_in_order=3@1"), "status 3")
        self.assert_restores(1)

    def test_a_run_that_leaves_after_sigterm_has_not_finished(self):
        job = self.saver("--nodes 2", "block_sigterm save=1 await_sigterm save=2")
        job.await_text("saved 1", 2)
        job.process.terminate()
        job.finish()
        self.assert_restores(2)

    def test_a_folder_that_cannot_be_used_is_an_error_on_all_ranks(self):
        self.touch("file")
        for folder, cause in (("file/saved", "invalid_argument: .*Not a directory"),
                              ("only$LANDFALL_RANK", "invalid_argument: .*that all nodes share"),
                              ("${LANDFALL_RANK%0}", "mismatch: only some of the ranks")):
            script = f"LANDFALL_CHECKPOINT_DIR={folder} exec {SAVER} restore"
            text = self.succeeds(self.launch("--nodes 2", "sh", "-c", script))
            for rank in range(2):
                self.assertRegex(text, f"rank {rank}: {cause}")


class Rivals(DiskTest):
    def test_a_folder_in_use_is_refused_though_its_job_is_suspended(self):
        first = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 unfinished")
        first.await_text("the disk has it", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.assert_refuses("is in use by a job on")
        self.signal_all(writers, signal.SIGCONT)
        self.touch("go")
        self.succeeds(first)
        self.assert_restores(2)

    def test_a_job_goes_on_without_a_folder_that_was_removed(self):
        job = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 wait_for_disk")
        job.await_text("the disk has it", 2)
        self.dir.rename(self.dir.with_name("removed"))
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("the disk lacks it"), 2)
        self.assertRegex(job.text, "step 2 does not reach the disk: .* is gone")

    def test_a_killed_writer_is_replaced(self):
        job = self.saver("--ranks-per-node 2,2", "save=1 wait_for_disk await_file=go save=2 "
                         "await_on_disk=2 unfinished")
        job.await_text("the disk has it", 4)
        writers = self.processes("landfall-writer")
        self.signal_all(writers, signal.SIGKILL)
        wait_for(lambda: not any(status_of(pid, "Name") for pid in writers), "their end")
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("starting another"), 2)
        self.assert_restores(2, "--nodes 4", 4)


class PausedWriters(DiskTest):
    def test_they_are_named_and_do_not_outlive_their_job(self):
        steps = "save=1 wait_for_disk await_file=go save=2 "
        settings = {"LANDFALL_GRACE": "3s"}
        jobs = [self.start(*launcher, SAVER, *(steps + end).split(),
                           env={**settings, "LANDFALL_CHECKPOINT_DIR": str(self.dir / end)})
                for launcher, end in (((), "leave"), ((), "exit_in_order"),
                                      ((LANDFALL, "run", "--"), "raise=9"))]
        for job in jobs:
            job.await_text("the disk has it")
        self.freeze(self.processes("landfall-writer"))
        self.touch("go")
        for job in jobs:
            job.finish()
            self.assertRegex(job.text, "writer .* the last checkpoint may not be on disk")
        self.await_end_of_all()  # mpirun waits for all that hold its pipes.


class Damage(DiskTest):
    def setUp(self):
        super().setUp()
        self.run_saver("--nodes 2", "save=1 wait_for_disk save=2 unfinished")

    def flip(self, file, offset):
        data = bytearray(file.read_bytes())
        data[offset] ^= 4
        file.write_bytes(data)

    def test_the_older_checkpoint_stands_in(self):
        for name, harm in (("part-1", lambda file: self.flip(file, -100)),
                           ("part-0", lambda file: os.truncate(file, 4096)),
                           ("part-1", Path.unlink),
                           ("record", lambda file: self.flip(file, 8)),
                           ("record", lambda file: os.truncate(file, 0))):
            file = self.newest() / name
            whole = file.read_bytes()
            harm(file)
            self.assertEqual([state for _, state in self.listing(1)], ["damaged", "whole"])
            self.assertRegex(self.assert_restores(1), f"passing over .*{file}")
            file.write_bytes(whole)

    def test_the_listing_and_a_restore_agree_on_a_flaw_outside_the_pieces(self):
        self.flip(self.newest() / "part-1", 100)
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])
        self.assertIn("part-1 is damaged", self.succeeds(self.start(LANDFALL, "checkpoints",
                                                                    self.dir)))
        self.assert_restores(2)

    def test_a_damaged_one_does_not_push_out_a_whole_one(self):
        self.flip(self.newest() / "part-0", -1)
        self.run_saver("--nodes 2", "restore save=3 unfinished")
        self.assertEqual(self.listing(1), [(3, "whole"), (2, "damaged"), (1, "whole")])

    def test_the_job_does_not_begin_afresh_when_all_are_damaged(self):
        for file in self.dir.glob("*/*/part-1"):
            self.flip(file, -1)
        job = self.saver("--nodes 2 --max-restarts 5", "restore")
        self.fails(job, "every checkpoint in", "is damaged")
        self.assertNotRegex(job.text, "restored|restart 1")

    def test_a_missing_record_is_named(self):
        file = self.newest() / "record"
        file.unlink()
        self.assertEqual(self.listing(1), [(None, "damaged"), (1, "whole")])
        self.assertRegex(self.assert_restores(1), f"passing over .*{file}")

    def test_the_job_does_not_begin_afresh_when_records_or_checkpoints_are_missing(self):
        for pattern, remove in (("*/*/record", Path.unlink), ("*/checkpoint-*", shutil.rmtree)):
            for path in list(self.dir.glob(pattern)):
                remove(path)
            job = self.saver("--nodes 2", "restore save=1")
            self.fails(job, "every checkpoint in", "is damaged or missing")
            self.assertNotIn("restored", job.text)

    def test_a_damaged_claim_loses_nothing_and_lets_no_other_job_in(self):
        self.flip(next(self.dir.glob("*/claim-*/owner")), 40)
        self.assert_refuses("had 2 ranks", "--nodes 3")
        self.assert_restores(2)


class FailingDiskTest(DiskTest):
    def start(self, *command, env=None, **options):
        return super().start(*command, **options,
                             env={"LD_PRELOAD": str(BIN / "libfailing_disk.so"), **(env or {})})

    def stall(self, job, ranks):
        """Leaves checkpoint 1 on disk, 2 on its way, and 3 to 6 only in memory."""
        job.await_text("the disk has it", ranks)
        self.touch("stalled", "go")
        job.await_text("saved 6", ranks)

    def mend(self, fault):
        (self.folder / fault).unlink()


STALLING = "restore save=1 wait_for_disk await_file=go save=2 save=3 save=4 save=5 save=6 "


class Failures(FailingDiskTest):
    def test_a_full_or_failing_disk_stops_no_step_and_loses_nothing(self):
        for fault, cause in (("full", "No space left"), ("unsyncable", "Input/output error")):
            job = self.saver("--nodes 2", f"save=1 wait_for_disk await_file={fault} save=2 save=3 "
                             f"save=4 wait_for_disk on_disk await_file=not_{fault} wait_for_disk",
                             name=fault)
            job.await_text("the disk has it", 2)
            self.touch(fault)
            job.await_text("on disk: 1", 2)
            self.assertEqual(job.text.count("the disk lacks it"), 2)
            self.assertRegex(job.text, f"does not reach the disk: .*{cause}")
            self.assertEqual([step for step, state in self.listing() if state == "whole"], [1])
            self.mend(fault)
            self.touch(f"not_{fault}")
            self.assertIn("the disk works again, and has the checkpoint of step 4",
                          self.succeeds(job))
            self.assertEqual(self.listing(), [(4, "whole"), (1, "whole")])
            shutil.rmtree(self.dir)

    def test_a_job_resumes_from_a_full_disk_and_claims_it_later(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.touch("full")
        job = self.saver("--nodes 2", "restore save=2 save=3 save=4 await_on_disk=4 unfinished")
        job.await_text("saved 4", 2)
        self.mend("full")
        self.assertEqual(self.succeeds(job).count("restored 1 whole"), 2)
        self.assertIn("cannot go to disk for now", job.text)
        self.assert_restores(4)

    def test_a_read_error_is_no_damage(self):
        self.run_saver("--nodes 2", "save=1 wait_for_disk save=2 unfinished")
        self.touch("unreadable_once")
        self.assert_restores(2)
        self.touch("unreadable")
        job = self.saver("--nodes 2", "restore")
        self.fails(job, "cannot be read", "Input/output error")
        self.assertNotRegex(job.text, "damaged|remove|passing over|restored")
        self.mend("unreadable")
        self.assert_restores(2)

    def test_a_disk_that_is_behind_gets_the_overtaken_checkpoint_and_then_the_newest(self):
        job = self.saver("--ranks-per-node 2,1", STALLING + "await_on_disk=6")
        self.stall(job, 3)
        self.mend("stalled")
        self.assertNotIn("does not reach", self.succeeds(job))
        self.assertEqual(self.listing(), [(6, "whole"), (2, "whole")])


class Room(FailingDiskTest):
    def limit(self, spare_checkpoints):
        def size(folder):
            return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())

        self.touch("small")
        room = size(self.dir) + int(spare_checkpoints * size(self.newest()))
        return {"DISK": str(self.dir), "DISK_BYTES": str(room)}

    def leave_three(self):
        self.run_saver("--nodes 2", "save=1 wait_for_disk save=2 unfinished")
        shutil.copytree(self.dir, self.folder / "copy")
        self.run_saver("--nodes 2", "restore save=3 unfinished")
        shutil.copytree(self.folder / "copy", self.dir, dirs_exist_ok=True)

    def assert_goes_on(self, step):
        self.run_saver("--nodes 2", "restore resize=1 save=4 unfinished", env=self.limit(0))
        self.assertEqual(self.listing(), [(4, "whole"), (step, "whole")])

    def test_an_incomplete_checkpoint_that_fills_the_disk_is_removed(self):
        self.leave_three()
        for file in self.newest().glob("[!p]*"):
            file.unlink()
        self.assert_goes_on(2)

    def test_so_is_a_third_whole_one(self):
        self.leave_three()
        self.assert_goes_on(3)

    def test_so_is_a_damaged_one(self):
        self.leave_three()
        os.truncate(self.newest() / "part-0", 4096)
        self.assert_goes_on(2)

    def test_room_for_three_is_enough_though_removals_are_slow(self):
        self.run_saver("--nodes 2", "save=1 wait_for_disk save=2 unfinished")
        self.touch("unremovable")
        job = self.saver("--nodes 2", "restore save=3 await_on_disk=3 save=4 await_file=go "
                         "wait_for_disk", env=self.limit(1.1))
        wait_for((self.folder / "overflowed").exists, "a full disk")
        self.mend("unremovable")
        self.touch("go")
        self.assertNotIn("does not reach", self.succeeds(job))
        self.assertEqual(self.listing(), [(4, "whole"), (3, "whole")])


class Stalls(FailingDiskTest):
    def test_a_disk_that_stalls_for_ever_holds_up_only_the_waits_for_it(self):
        job = self.saver("--nodes 2 --grace 3s", STALLING + "wait_for_disk on_disk")
        self.stall(job, 2)
        text = self.succeeds(job)
        self.assertEqual(text.count("the disk lacks it") + text.count("on disk: 1"), 4, text)
        self.assertIn("the run's end, may not be on disk", text)
        self.assertEqual(self.listing(), [(1, "whole")])


class Endings(FailingDiskTest):
    def end_and_restore(self, job, end):
        self.stall(job, 4)
        end()
        wait_for(lambda: not self.processes("saving_rank"), "the end of the ranks")
        self.assertIsNone(job.process.poll())
        self.mend("stalled")
        self.assertEqual(job.finish(), 143)
        self.assertIn("the checkpoint of step 6 is on disk", job.text)
        self.assert_restores(6, "--nodes 4", 4)

    def test_sigterm_writes_the_newest_checkpoint(self):
        job = self.saver("--ranks-per-node 2,2", STALLING + "await_file=never")
        self.end_and_restore(job, job.process.terminate)

    def test_so_does_sigterm_for_every_process_of_a_job_that_may_restart(self):
        job = self.saver("--ranks-per-node 2,2 --max-restarts 3", STALLING + "await_file=never")
        self.end_and_restore(job, lambda: self.signal_all(
            self.processes("landfall-keeper") + self.processes(), signal.SIGTERM))


class Sleepers(FailingDiskTest):
    def test_without_locks_a_running_job_keeps_its_folder_and_a_paused_one_gives_way(self):
        self.touch("lockless")
        old = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 wait_for_disk "
                         "save=3 wait_for_disk")
        old.await_text("the disk has it", 2)
        self.assert_refuses("is in use by a job on")
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.assertIn("restored 1 whole", self.run_saver("--nodes 2", "restore save=7 unfinished"))
        self.signal_all(writers, signal.SIGCONT)
        self.touch("go")
        self.assertEqual(self.succeeds(old).count("the disk lacks it"), 4)
        self.assertIn("a later job has taken over", old.text)
        self.assertEqual(self.listing(), [(7, "whole"), (1, "whole")])
        self.assert_restores(7)


class Superseded(FailingDiskTest):
    def supersede(self, options, steps, successor="restore save=7 unfinished"):
        self.touch("lockless")
        old = self.saver(f"--nodes 2 {options}",
                         f"restore save=1#0 wait_for_disk#0 await_file=go {steps}" if options
                         else f"save=1 wait_for_disk await_file=go {steps}")
        old.await_text("the disk has it", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.run_saver("--nodes 2", successor)
        return old, writers

    def assert_stays_out(self, old, writers, number=signal.SIGCONT):
        before = sorted(self.dir.rglob("*"))
        self.signal_all(writers, number)
        wait_for(lambda: all(status_of(pid, "State") != "T" for pid in writers), "the signal")
        self.touch("go")
        self.assertIn("a later job has taken over", self.succeeds(old))
        self.assertEqual(sorted(self.dir.rglob("*")), before)
        self.assertEqual(old.text.count("the disk has it"), 2, old.text)

    GOES_ON = "save=3 wait_for_disk save=4 wait_for_disk"

    def test_a_restart_of_a_run_that_has_noticed_stays_out(self):
        self.assert_stays_out(*self.supersede(
            "--max-restarts 1", f"save=2 wait_for_disk raise=9@1#0 barrier {self.GOES_ON}"))
        self.assert_restores(7)

    def test_a_restart_of_one_that_has_not_leaves_a_finished_run_alone(self):
        old, writers = self.supersede("--max-restarts 1", f"raise=9@1#0 barrier {self.GOES_ON}",
                                      "restore save=6 wait_for_disk save=7")
        self.assert_stays_out(old, writers, signal.SIGKILL)
        self.assert_refuses("holds a finished run")

    def test_a_new_writer_stays_out(self):
        self.assert_stays_out(*self.supersede("", self.GOES_ON), signal.SIGKILL)
        self.assert_restores(7)

    def test_a_run_that_had_no_room_for_its_claim_is_not_superseded(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.touch("full")
        job = self.saver("--nodes 2 --max-restarts 1", "restore save=2#0 raise=9@1#0 barrier "
                         "save=3 await_file=go wait_for_disk")
        job.await_text("saved 3", 2)
        self.mend("full")
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("the disk has it"), 2, job.text)


class RackTest(FailingDiskTest):
    def launch_all(self, count, options, steps):
        return [self.launch_node(node, f"{options} --checkpoint-dir {self.dir}", "env",
                                 "LANDFALL_JOB=sea", SAVER, *steps.split())
                for node in range(count)]

    def lose(self, launchers):
        logs = [str(each.log) for each in launchers]
        pids = [pid for pid in self.processes() if environment_of(pid).get("LAUNCH_LOG") in logs]
        self.freeze(pids)
        self.signal_all(pids, signal.SIGKILL)


class StandIns(RackTest):
    def test_the_second_copy_of_a_lost_nodes_pieces_goes_to_disk(self):
        launchers = self.launch_all(3, "--nodes 3", STALLING + "await_error")
        launchers[0].await_text("the disk has it")
        self.stall(launchers[1], 1)
        self.lose(launchers[:1])
        self.mend("stalled")
        self.await_end_of_all()
        self.assert_restores(6, "--nodes 3", 3)


class Racks(RackTest):
    def test_a_restart_goes_back_to_the_disk_when_both_copies_are_gone(self):
        launchers = self.launch_all(5, "--nodes 3 --spare-nodes 2 --max-restarts 1 "
                                    "--startup-timeout 1h",
                                    "restore save=1#0 wait_for_disk#0 await_file=go save=6#0 "
                                    "await_error#0")
        self.stall(launchers[0], 1)
        self.lose(launchers[1:3])
        self.mend("stalled")
        self.await_end_of_all()
        self.assertRegex(self.succeeds(launchers[0]), "restart 1 of 1 from what is on disk: .*the "
                         "checkpoint of step 6 is lost")
        for each in (0, 3, 4):
            self.assertIn("restored 1 whole", self.succeeds(launchers[each]))


class DrainedRacks(RackTest):
    def test_launchers_that_are_told_to_end_first_write_their_pieces(self):
        launchers = self.launch_all(5, "--nodes 3 --spare-nodes 2 --max-restarts 1",
                                    "restore save=1#0 wait_for_disk#0 await_file=go save=6#0 "
                                    "await_error#0")
        self.stall(launchers[0], 1)
        for launcher in launchers[1:3]:
            launcher.process.terminate()
        wait_for(lambda: not self.processes("saving_rank", node=1), "the end of a rank")
        self.mend("stalled")
        self.await_end_of_all()
        for each in (0, 3, 4):
            self.assertIn("restored 6 whole", self.succeeds(launchers[each]))


if __name__ == "__main__":
    main()
