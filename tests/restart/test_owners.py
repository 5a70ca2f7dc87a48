"""Whose the checkpoints on disk are, and which one a restore gets."""

import fcntl
import itertools
import lzma
import os
import re
import shutil
import signal
import struct
import subprocess

from harness import BIN, LANDFALL, main
from test_disk import SAMPLES, SAVER, DiskTest, FailingDiskTest, RackTest

READER = BIN / "reading_rank"
HUMBLY = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.getuid() == 0)
KILL = "barrier raise=9@1#0 barrier"


def drop_input_hash(record):
    """Makes it a record of a release that had none, which is the last field of its identity."""
    data = record.read_bytes()
    body, identity = struct.unpack_from("<2Q", data, 16)
    data = (data[:16] + struct.pack("<2Q", body - 8, identity - 8) + data[32:24 + identity]
            + data[32 + identity:-8])
    packed = lzma.compress(data, check=lzma.CHECK_CRC64)  # The checksum precedes the index.
    index = len(packed) - 16 - 4 * struct.unpack_from("<I", packed, len(packed) - 8)[0]
    record.write_bytes(data + packed[index - 8:index])


class InputTest(DiskTest):
    def tearDown(self):
        self.await_end_of_all()  # No launcher waits for the engines and writers.
        super().tearDown()

    def start_reader(self, line, **variables):
        return self.start("sh", "-c", line, env={"LANDFALL_CHECKPOINT_DIR": str(self.dir),
                                                 "AWAIT_INPUT": "1", **variables})

    def assert_mismatch(self, job, reason):
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertRegex(job.text, f"mismatch: .*{reason}")

    def assert_tells_apart(self, line):
        self.assertIn("read 1, restored -1", self.succeeds(self.start_reader(line.format(1))))
        other = self.start_reader(line.format(2))
        self.assert_mismatch(other, "the same standard input")
        self.assertNotIn("restored", other.text)
        self.assertIn("read 1, restored 1", self.succeeds(self.start_reader(line.format(1))))


class Inputs(InputTest):
    def test_a_job_is_known_by_what_waits_in_its_pipe(self):
        self.assert_tells_apart(f"echo {{}} | {READER} after")
        self.assert_mismatch(self.start_reader(f"{READER} after"), "the same standard input")

    def test_one_that_sets_its_folder_itself_and_reads_nothing_needs_no_name(self):
        for restored in (-1, 0):
            job = self.start("sh", "-c", f"true | {LANDFALL} run -- {READER} never",
                             env={"OWN_FOLDER": str(self.dir)})
            self.assertIn(f"restored {restored}", self.succeeds(job))

    def test_also_if_its_launcher_repeats_that(self):
        self.assert_tells_apart(f"echo {{}} | {LANDFALL} run --max-restarts 1 {READER} after")

    def test_and_by_the_contents_of_its_file(self):
        self.assert_tells_apart(f"echo {{}} > input; {READER} before < input")

    def test_one_that_has_emptied_its_pipe_before_it_joins_needs_a_name(self):
        job = self.start_reader(f"{LANDFALL} run --max-restarts 3 sh -c 'echo 1 | {READER} before'")
        self.assert_mismatch(job, "restore: .*LANDFALL_JOB=sea")
        self.assertNotIn("restart 1", job.text)
        self.assertFalse(self.dir.exists())
        for restored in (-1, 1):
            job = self.start_reader(f"echo 1 | {READER} before", LANDFALL_JOB="sea")
            self.assertIn(f"restored {restored}", self.succeeds(job))

    def test_and_is_not_taken_for_one_without_input(self):
        self.succeeds(self.start_reader(f": | {READER} before"))
        self.assert_mismatch(self.start_reader(f"echo 1 | {READER} before"), "the same standard")

    def start_on_open_pipe(self, when):
        job = self.start(READER, when, stdin=subprocess.PIPE,
                         env={"LANDFALL_CHECKPOINT_DIR": str(self.dir)})
        self.addCleanup(job.process.stdin.close)
        return job

    def test_one_that_reads_what_comes_later_needs_a_name(self):
        job = self.start_on_open_pipe("after")
        job.await_text("joined")
        os.write(job.process.stdin.fileno(), b"1\n")
        self.assert_mismatch(job, "LANDFALL_JOB=sea")

    def test_a_silent_pipe_is_no_input(self):
        self.succeeds(self.start_on_open_pipe("never"))
        self.assertIn("restored 0", self.succeeds(self.start_reader(f"{READER} never")))

    def test_also_for_one_that_sets_its_folder_itself_and_has_no_launcher(self):
        job = self.start(READER, "never", stdin=subprocess.PIPE, env={"OWN_FOLDER": str(self.dir)})
        with job.process.stdin:
            self.succeeds(job)

    def store_without_input(self, line):
        self.succeeds(self.start_reader(line))
        drop_input_hash(self.newest() / "record")

    def test_a_stored_run_of_unknown_input_resumes_and_is_known_by_it_from_then_on(self):
        self.store_without_input(f"echo 1 | {READER} after")
        self.assertRegex(self.succeeds(self.start_reader(f"echo 1 | {READER} after")),
                         "(?s)an earlier release.*restored 1")
        self.assert_mismatch(self.start_reader(f"echo 2 | {READER} after"), "the same standard")
        self.assertNotIn("release", self.succeeds(self.start_reader(f"echo 1 | {READER} after")))

    def test_also_after_a_shift_that_did_record_it(self):
        line = f"echo 1 | {READER} after"
        self.succeeds(self.start_reader(line))
        self.store_without_input(line)
        self.assertIn("restored 1", self.succeeds(self.start_reader(line)))

    def test_one_that_now_needs_a_name_is_given_the_line_that_resumes_it(self):
        self.dir = self.dir.with_name("my runs")
        self.store_without_input(f": | {READER} before")
        line = f"echo 1 | LANDFALL_JOB=sea {READER} before"
        job = self.start_reader(line)
        self.assert_mismatch(job, "has not finished")
        words = re.search("run `landfall (.*)`", job.text)[1]
        self.succeeds(self.start("sh", "-c", f"{LANDFALL} {words}"))
        self.assertIn("restored 0", self.succeeds(self.start_reader(line)))

    def test_one_that_is_told_to_take_a_name_leaves_no_claim(self):
        self.assert_mismatch(self.start_reader(f"echo 1 | {READER} before"), "LANDFALL_JOB=sea")
        self.assertEqual(list(self.dir.glob("*/*")), [])


class UnwatchedInputs(InputTest):
    def test_without_inotify_a_pipe_that_stays_empty_is_still_no_input(self):
        limit = ["unshare", "--map-root-user", "sh", "-c",
                 'echo 0 > /proc/sys/user/max_inotify_instances && exec "$@"', "sh"]
        if subprocess.run([*limit, "true"], capture_output=True).returncode != 0:
            self.skipTest("it needs a user namespace with limits of its own")
        for line in (b"", b"1\n"):
            job = self.start(*limit, READER, "after", stdin=subprocess.PIPE,
                             env={"LANDFALL_CHECKPOINT_DIR": str(self.dir)})
            with job.process.stdin as pipe:
                job.await_text("joined")
                pipe.write(line)
            self.assert_mismatch(job, "LANDFALL_JOB=sea") if line else self.succeeds(job)


class FedInputs(InputTest):
    """Under --max-restarts the launcher feeds the pipe."""

    def test_its_launcher_knows_what_it_read_before_it_joined(self):
        self.assert_tells_apart(f"echo {{}} | {LANDFALL} run --max-restarts 1 {READER} before")

    def test_and_all_of_a_long_pipe(self):
        def start(source, **variables):
            return self.start_reader(f"({source}) | {LANDFALL} run --nodes 2 --max-restarts 1 "
                                     f"{READER} sum", **variables)

        self.assertIn("read 450015000, restored -1", self.succeeds(start("seq 30000")))
        self.assertIn("read 450015000, restored 450015000", self.succeeds(start("seq 30000")))
        self.succeeds(start("seq 30000", SKIP="1"))  # Its checkpoint still depends on all of it.
        for other in ("seq 29999; echo 30001", "seq 29999", "seq 30001"):
            self.assert_mismatch(start(other), "the same standard input")

    def test_a_short_pipe_is_known_again_without_that_launcher(self):
        self.succeeds(self.start_reader(f"echo 1 | {LANDFALL} run --max-restarts 1 {READER} sum"))
        self.assert_mismatch(self.start_reader(f"echo 2 | {READER} sum"), "the same standard")
        self.assertIn("restored 1", self.succeeds(self.start_reader(f"echo 1 | {READER} sum")))

    def test_the_next_reader_of_one_pipe_is_another_job(self):
        job = self.start_reader(f"seq 30000 | {LANDFALL} run --max-restarts 1 "
                                f"sh -c '{READER} after && {READER} after'")
        self.assert_mismatch(job, "the same standard input")
        self.assertEqual(job.text.count("restored"), 1, job.text)


class Members(DiskTest):
    def test_a_member_in_another_folder_is_refused_within_one_run(self):
        line = f"{SAVER} exit_on_error restore save=1 unfinished"
        options = f"--nodes 2 --max-restarts 1 --checkpoint-dir {self.dir}"
        job = self.launch(options, "sh", "-c", f"mkdir -p a b; env -C a {line} && env -C b {line}")
        self.fails(job, "which ran in")
        self.assertNotIn("whole", job.text)
        self.assertIn("restored 1 whole",
                      self.succeeds(self.launch(options, "env", "-C", "a", *line.split())))

    def test_a_trial_without_a_checkpoint_does_not_hide_an_unfinished_run(self):
        self.run_saver("--nodes 2", "restore", name="")
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.assert_refuses("job 'sea' has not finished", name="")

    def test_a_jobs_own_folder_is_listed_but_not_taken_for_a_new_one(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.dir /= "sea"
        self.assertEqual(self.listing(), [(1, "whole")])
        self.assert_refuses("is the own folder of job 'sea'")

    def test_nor_is_one_of_its_checkpoints(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.dir, = self.dir.glob("sea/checkpoint-*")
        self.assert_refuses("is one checkpoint")
        (self.folder / "latest").symlink_to(self.dir)
        self.dir = self.folder / "latest"
        self.assert_refuses("is one checkpoint")

    def test_a_lock_that_any_reader_can_take_keeps_no_job_out(self):
        self.run_saver("--nodes 2 --max-restarts 1", "save=1 unfinished")
        with next(self.dir.glob("*/*/released")).open() as lease:
            fcntl.flock(lease, fcntl.LOCK_EX)
            self.assert_restores(1)

    def test_but_it_does_for_a_release_that_took_no_other(self):
        shutil.copytree(SAMPLES / "format-1", self.dir)
        released = max(self.dir.glob("*/*/released"))
        released.write_bytes(bytes(16))
        with released.rename(released.with_name("lease")).open() as lease:
            fcntl.flock(lease, fcntl.LOCK_EX)
            self.assert_refuses("is in use", "--nodes 3")

    def test_an_empty_variable_is_an_error(self):
        empty = {"LANDFALL_CHECKPOINT_DIR": ""}
        self.fails(self.launch("", SAVER, "save=1", env=empty), "DIR is empty", status=2)
        self.assertRegex(self.succeeds(self.start(SAVER, "save=1", env=empty)),
                         "invalid_argument: .*DIR is empty")
        self.await_end_of_all()

    def test_a_job_of_some_ranks_restarts_from_the_disk(self):
        options = "--nodes 2 --max-restarts 1"
        job = self.launch(f"{options} --checkpoint-dir {self.dir}", BIN / "partial_rank")
        self.assertIn("restored 7", self.succeeds(job))
        job = self.launch(options, BIN / "partial_rank")
        self.fails(job)
        self.assertRegex(job.text, "1 of the launcher's 2 ranks.* add --checkpoint-dir")


class Copies(DiskTest):
    def mix(self, first, second, name):
        self.run_saver("--nodes 2", first, name=name)
        backup = self.dir.rename(self.dir.with_name("backup"))
        self.run_saver("--nodes 2", second, name=name)
        shutil.copytree(backup, self.dir, dirs_exist_ok=True)

    def test_a_backup_over_another_jobs_folder_is_refused(self):
        self.mix("restore save=1 unfinished", "save=5 save=6 unfinished", "")
        self.assert_refuses("the files of two runs", steps="restore save=1 unfinished", name="")
        self.listing(1)
        self.fails(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"), "two runs")

    def test_so_is_one_over_another_run_of_its_name(self):
        self.mix("save=1 unfinished", "save=5 save=6 unfinished", "sea")
        self.assert_refuses("the files of two runs")

    def test_also_once_that_runs_first_claim_is_gone(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        backup = self.dir.rename(self.dir.with_name("backup"))
        for step in (5, 6, 7):
            self.run_saver("--nodes 2", f"save={step} unfinished")
        shutil.copytree(backup, self.dir, dirs_exist_ok=True)
        self.assert_refuses("the files of two runs")
        self.listing(1)

    def test_a_checkpoint_without_its_claim_does_not_outrank_later_ones(self):
        for step in (1, 2, 3):
            self.run_saver("--nodes 2", f"save={step} unfinished")
        for claim in list(self.dir.glob("*/claim-*")):
            shutil.rmtree(claim)
        self.assertIn("restored 3 whole", self.run_saver("--nodes 2", "restore save=4 unfinished"))
        self.assertEqual(self.listing(), [(4, "whole"), (3, "whole")])
        self.assert_restores(4)

    def test_the_listing_fails_a_copy_that_lacks_its_checkpoints(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        shutil.rmtree(self.newest())
        self.assertEqual(self.listing(1), [])

    def test_the_listing_fails_a_folder_that_it_may_not_read(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        (self.dir / "sea").chmod(0)
        self.addCleanup((self.dir / "sea").chmod, 0o700)
        self.fails(self.start(*HUMBLY, LANDFALL, "checkpoints", self.dir), "Permission denied",
                   status=2)


class CopiesWithoutClaims(DiskTest):
    def shifts(self, *steps, options="--nodes 2"):
        for step in steps:
            self.assertIn("rank 0: saved", self.run_saver(options, f"save={step} unfinished"))

    def back_up(self, name):
        shutil.copytree(self.dir, self.folder / name, ignore=shutil.ignore_patterns("claim-*"))

    def unpack(self, name):
        shutil.copytree(self.folder / name, self.dir, dirs_exist_ok=True)

    def archive(self, name):
        self.back_up(name)
        shutil.rmtree(self.dir)

    def assert_mixed_by(self, name):
        self.unpack(name)
        self.assert_refuses("the files of two runs")
        self.listing(1)

    def test_one_is_refused_in_the_folder_of_a_longer_run(self):
        self.shifts(1)
        self.archive("first")
        self.shifts(5, 6, 7, options="--nodes 2 --max-restarts 1")
        self.assert_mixed_by("first")

    def test_and_in_that_of_a_shorter_one(self):
        self.shifts(1, 2, 3)
        self.archive("first")
        self.shifts(5)
        self.assert_mixed_by("first")

    def test_and_of_a_run_that_went_on_from_such_a_copy(self):
        self.shifts(1)
        self.archive("first")
        self.shifts(5, 6, 7)
        self.archive("second")
        self.unpack("second")
        self.shifts(8)
        self.assert_mixed_by("first")

    def test_two_branches_of_a_run_are_refused_together(self):
        self.shifts(1)
        self.back_up("start")
        self.shifts(2)
        self.archive("first")
        self.unpack("start")
        self.shifts(5)
        self.archive("second")
        self.unpack("second")
        self.assert_mixed_by("first")

    def test_a_runs_own_copies_go_together(self):
        self.shifts(1, options="--nodes 2 --max-restarts 1")
        self.back_up("early")
        shutil.copytree(self.dir, self.folder / "early with claims")
        self.shifts(2, 3, 4)
        self.archive("late")
        self.unpack("late")
        self.shifts(5, 6)
        self.unpack("early")
        self.assert_restores(6)
        shutil.rmtree(self.dir)
        self.unpack("early with claims")
        self.unpack("late")
        self.assert_restores(4)

    def test_one_of_format_1_is_known_by_its_own_run_and_no_other(self):
        shutil.copytree(SAMPLES / "format-1", self.dir)
        self.back_up("stored")
        self.shifts(9, 10, options="--nodes 3")
        self.unpack("stored")
        self.assert_restores(10, "--nodes 3", 3)
        shutil.rmtree(self.dir)
        self.shifts(1, 2, 3, options="--nodes 3")
        self.unpack("stored")
        self.assert_refuses("the files of two runs", "--nodes 3")

    def test_a_mirror_of_a_run_that_has_moved_without_its_claims_resumes(self):
        self.shifts(1)
        shutil.copytree(self.dir, self.folder / "mirror")
        self.archive("moved")
        self.unpack("moved")
        self.shifts(2, 3, 4)
        self.unpack("mirror")
        self.assert_restores(4)

    def test_one_that_0_5_0_has_adopted_resumes(self):
        shutil.copytree(SAMPLES / "format-1", self.dir, ignore=shutil.ignore_patterns("claim-*"))
        shutil.copytree(SAMPLES / "format-1-adoption", self.dir, dirs_exist_ok=True)
        text = self.run_saver("--nodes 3", "resize=5 resize=0@1 restore unfinished")
        self.assertEqual(text.count("restored 8 whole"), 3, text)
        self.shifts(9, options="--nodes 3")
        self.assert_restores(9, "--nodes 3", 3)


class Adoptions(DiskTest):
    def adopt(self, **variables):
        return self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea", env=variables)

    def test_a_trial_of_the_new_name_gives_way(self):
        self.run_saver("--nodes 2", "restore")
        self.run_saver("--nodes 2", "save=1 unfinished", name="")
        self.succeeds(self.adopt())
        self.run_saver("--nodes 2", "restore save=2 unfinished")
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])
        self.assert_restores(2)

    def test_a_closed_folder_of_another_job_is_no_obstacle(self):
        self.run_saver("--nodes 2", "save=1 unfinished", name="")
        (self.dir / "other").mkdir(0)
        self.succeeds(self.start(*HUMBLY, LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"))
        (self.dir / "other").rmdir()
        self.assert_restores(1)

    def test_the_users_file_does_not_and_the_old_line_goes_on(self):
        line = ("--nodes 2", "restore save=1 unfinished")
        self.run_saver(*line, name="")
        (self.dir / "sea").mkdir()
        (self.dir / "sea" / "notes").touch()
        self.fails(self.adopt(), "notes is in the way")
        self.assertIn("restored 1 whole", self.run_saver(*line, name=""))

    def test_a_command_that_is_killed_changes_nothing(self):
        self.run_saver("--nodes 2", "restore save=1", name="")
        for rename in itertools.count(1):
            command = self.adopt(LD_PRELOAD=str(BIN / "libdying_command.so"),
                                 FATAL_RENAME=str(rename))
            if command.finish() != -signal.SIGKILL:
                break
            self.assert_refuses("holds a finished run", steps="restore save=1", name="")
        self.assertGreater(rename, 3)
        self.assert_restores(1)


class Restarts(DiskTest):
    OPTIONS = "--nodes 2 --max-restarts 1"

    def test_a_restore_from_the_disk_is_held_in_memory(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        job = self.saver(self.OPTIONS, f"restore await_file=go {KILL}")
        job.await_text("restored 1 whole", 2)
        self.dir.rename(self.dir.with_name("moved"))
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("restored 1 whole"), 4, job.text)

    def test_a_restore_does_not_push_out_the_checkpoint_before(self):
        self.run_saver(self.OPTIONS, "save=1#0 wait_for_disk#0 save=2#0 wait_for_disk#0 "
                       f"restore wait_for_disk {KILL} restore")
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])

    def test_nor_does_one_whose_first_copy_a_killed_writer_has_left(self):
        self.run_saver("--nodes 2", "save=1 wait_for_disk save=2 unfinished")
        shutil.copytree(self.dir, self.folder / "copy")
        self.run_saver("--nodes 2", "restore restore unfinished")
        shutil.copytree(self.folder / "copy", self.dir, dirs_exist_ok=True)
        self.run_saver("--nodes 2", "restore restore unfinished")
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])

    def test_damaged_memory_gives_way_to_the_disk(self):
        for name, first in (("sea", "restore#1"), ("ice", "resize_as_saved#1 restore#1")):
            text = self.run_saver(self.OPTIONS, f"{first} save=5#0 wait_for_disk#0 damage=5,1#0 "
                                  + KILL, name=name)
            self.assertIn("going back to the checkpoint of step 5", text)
            self.assertEqual(text.count("restored 5 whole"), 2, text)

    def test_a_purge_of_old_files_does_not_cost_a_run_its_folder(self):
        job = self.saver(self.OPTIONS, f"restore save=1#0 wait_for_disk#0 await_file=go {KILL} "
                         "save=2 unfinished")
        job.await_text("the disk has it", 2)
        next(self.dir.glob("*/claim-*/owner")).unlink()
        self.touch("go")
        self.assertNotIn("taken over", self.succeeds(job))
        self.assert_restores(2)

    def test_a_run_keeps_its_folder_between_attempts(self):
        job = self.saver(self.OPTIONS, "say=reading#1 await_file=go#1 restore save=1#0 "
                         f"wait_for_disk#0 {KILL} save=2 unfinished")
        job.await_text("reading", 2)
        self.assert_refuses("is in use by a job on")
        self.touch("go")
        self.succeeds(job)
        self.assert_restores(2)


class LateClaims(FailingDiskTest):
    """The disk is so full that even a rename fails."""

    def test_a_run_that_has_left_no_trace_gets_the_folder_after_a_restart(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.touch("unrenamable")
        job = self.saver("--nodes 2 --max-restarts 1", f"restore save=2#0 {KILL} save=3 "
                         "await_file=go wait_for_disk unfinished")
        job.await_text("saved 3", 2)
        self.mend("unrenamable")
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("the disk has it"), 2, job.text)
        self.assert_restores(3)

    def test_a_job_replaces_nothing_that_a_woken_one_has_reported_meanwhile(self):
        self.touch("lockless")
        old = self.saver("--nodes 2", "save=1 wait_for_disk await_file=wake save=9 wait_for_disk "
                         "unfinished")
        old.await_text("the disk has it", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        (self.folder / "new").mkdir()
        self.touch("new/lockless", "new/unrenamable")
        new = self.launch(f"--nodes 2 --checkpoint-dir {self.dir}", "env", "-C", "new",
                          "LANDFALL_JOB=sea", SAVER, "restore", "await_file=go", "save=2",
                          "wait_for_disk", "unfinished")
        new.await_text("restored 1 whole", 2)
        self.signal_all(writers, signal.SIGCONT)
        self.touch("wake")
        self.assertEqual(self.succeeds(old).count("the disk has it"), 4)
        self.mend("new/unrenamable")
        self.touch("new/go")
        self.assertIn("the disk lacks it", self.succeeds(new))
        self.assert_restores(9)

    def test_a_lease_that_cannot_be_renewed_is_reported_once(self):
        job = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go")
        job.await_text("the disk has it", 2)
        self.touch("full")
        job.await_text("the lease is not renewed")
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("lease: No space left"), 1, job.text)


class Losses(RackTest):
    def test_a_spare_in_another_working_folder_restarts_from_the_disk(self):
        steps = "restore save=1#0 wait_for_disk#0 await_error#0".split()
        options = ("--nodes 3 --spare-nodes 2 --max-restarts 1 --startup-timeout 1h "
                   f"--checkpoint-dir {self.dir}")
        (self.folder / "spare").mkdir()
        launchers = [self.launch_node(node, options, "env", "-C", folder, SAVER, *steps)
                     for node, folder in enumerate(["."] * 3 + ["spare"] * 2)]
        for launcher in launchers[:3]:
            launcher.await_text("the disk has it")
        self.lose(launchers[:2])
        self.await_end_of_all()
        for launcher in launchers[2:]:
            self.assertIn("restored 1 whole", self.succeeds(launcher))

    def test_the_loss_of_a_checkpoint_that_was_sealed_without_node_0_is_noticed(self):
        launchers = self.launch_all(2, "--nodes 2", "restore say=ready await_file=go save=1 "
                                    "await_error")
        launchers[1].await_text("ready")
        self.touch("stalled", "go")
        launchers[1].await_text("saved 1")
        self.lose(launchers[:1])
        self.mend("stalled")
        self.await_end_of_all()
        (self.newest() / "record").unlink()
        self.fails(self.saver("--nodes 2", "exit_on_error restore"), "is damaged or missing")

    def test_a_job_does_not_begin_afresh_if_neither_memory_nor_disk_has_its_checkpoint(self):
        self.touch("full")
        launchers = self.launch_all(5, "--nodes 3 --spare-nodes 2 --max-restarts 1 "
                                    "--startup-timeout 1h", "restore#1 save=1#0 await_error#0")
        for launcher in launchers[:3]:
            launcher.await_text("saved 1")
        self.lose(launchers[1:3])
        self.await_end_of_all()
        self.fails(launchers[0], "is lost", "none has reached")
        self.assertNotIn("restored", launchers[0].text)


if __name__ == "__main__":
    main()
