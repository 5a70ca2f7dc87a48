"""Whose the checkpoints on disk are, and which one a restore gets."""

import fcntl
import itertools
import os
import shutil
import signal

from harness import BIN, LANDFALL, main
from test_disk import RESTORE_SAMPLE, SAMPLES, SAVER, DiskTest, FailingDiskTest, RackTest

HUMBLY = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.getuid() == 0)
KILL = "barrier raise=9@1#0 barrier"


class Members(DiskTest):
    def test_a_job_without_a_name_is_refused_at_once_and_leaves_nothing(self):
        for call in ("restore", "save=1", "resize_as_saved"):
            job = self.launch(f"--nodes 2 --max-restarts 3 --checkpoint-dir {self.dir}", SAVER,
                              "exit_on_error", call, env={"LANDFALL_JOB": ""})
            self.fails(job, "no restart can cure", "Add `--job NAME`")
            self.assertEqual(job.text.count(": mismatch: "), 2, job.text)
            self.assertNotIn("restart 1", job.text)
        job = self.start(SAVER, "save=1", "name=late", "restore",
                         env={"LANDFALL_JOB": "", "LANDFALL_CHECKPOINT_DIR": str(self.dir)})
        self.assertRegex(self.succeeds(job), "mismatch: .*LANDFALL_JOB=NAME.*\n.*restored nothing")
        self.await_end_of_all()
        self.assertEqual(os.listdir(self.dir), ["late"])

    def test_so_are_members_that_differ_only_in_their_folder_or_input(self):
        line = f"{SAVER} exit_on_error restore save=1 unfinished"
        variables = {"LANDFALL_JOB": "", "LANDFALL_CHECKPOINT_DIR": str(self.dir)}
        launcher = (LANDFALL, "run", "--nodes", "2")
        for member in f"mkdir -p $m; env -C $m {line}", f"echo $m | {line}":
            for first in (), launcher, (*launcher, "--max-restarts", "1"):
                with self.subTest(member=member, first=first):
                    job = self.start(*first, "sh", "-c", f"for m in a b; do {member} || exit; done",
                                     env=variables)
                    self.assertEqual(job.finish(), 1, job.text)
                    self.assertRegex(job.text, "mismatch: .*without a name")
                    self.assertNotRegex(job.text, "restart 1 of|restored|rank .: saved")
                    self.await_end_of_all()
                    self.assertEqual(list(self.dir.glob("*")), [])

    def test_the_option_names_a_job_whose_arguments_input_and_folder_may_change(self):
        options = f"--nodes 2 --job ice --checkpoint-dir {self.dir}"
        self.succeeds(self.launch(options, SAVER, "save=1", "unfinished"))
        self.assertEqual(os.listdir(self.dir), ["ice"])
        job = self.launch(options, "sh", "-c", f"cd /; echo 1 | {SAVER} restore")
        self.assertEqual(self.succeeds(job).count("restored 1 whole"), 2, job.text)

    def test_a_trial_without_a_checkpoint_does_not_hide_an_unfinished_run(self):
        self.run_saver("--nodes 2", "restore", name="ice")
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.assert_refuses("job 'sea' has not finished", steps="restore barrier", name="ice")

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
    def test_a_backup_over_another_run_of_its_name_is_refused(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        backup = self.dir.rename(self.dir.with_name("backup"))
        self.run_saver("--nodes 2", "save=5 save=6 unfinished")
        shutil.copytree(backup, self.dir, dirs_exist_ok=True)
        self.assertNotIn("--resume-as", self.assert_refuses("the files of two runs"))
        self.listing(1)
        self.fails(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"), "two runs")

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

    def store_third_shift_of_0_5_0(self):
        shutil.copytree(SAMPLES / "format-1", self.dir)
        for each in list(self.dir.glob("sea/*")):
            each.rename(each.with_name(each.name.replace("-000001", "-000003", 1)))

    def assert_doubted_until_the_users_word(self):
        self.listing(1)
        text = self.assert_refuses("may hold the files of two runs.* step 8", "--nodes 3")
        self.follow_advice(text)
        self.listing()
        text = self.run_saver("--nodes 3", RESTORE_SAMPLE + " save=9 unfinished")
        self.assertEqual(text.count("restored 8 whole"), 3, text)
        self.assertIn("restored 9 whole", self.run_saver("--nodes 3", RESTORE_SAMPLE))

    def test_one_is_doubted_in_a_folder_of_0_5_0(self):
        self.shifts(1, options="--nodes 3")
        self.archive("first")
        self.store_third_shift_of_0_5_0()
        self.unpack("first")
        self.assert_doubted_until_the_users_word()

    def test_one_of_0_5_0_is_doubted_in_a_used_folder_with_claims_or_without(self):
        self.store_third_shift_of_0_5_0()
        self.archive("stored")
        self.shifts(1, options="--nodes 3")
        self.back_up("bare")
        self.unpack("stored")
        self.assert_doubted_until_the_users_word()
        shutil.rmtree(self.dir)
        self.unpack("bare")
        self.unpack("stored")
        self.assert_doubted_until_the_users_word()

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


class StoredRuns(DiskTest):
    """Folders that the last release has written."""

    def assert_goes_on(self):
        text = self.run_saver("--ranks-per-node 2", RESTORE_SAMPLE + " save=9 unfinished")
        self.assertEqual(text.count("restored 8 whole"), 2, text)
        self.assertEqual(self.listing(), [(9, "whole"), (8, "whole")])

    def test_a_named_one_goes_on(self):
        self.unpack_sample("named")
        self.assertEqual(self.listing(), [(8, "whole"), (7, "whole")])
        self.assert_goes_on()

    def test_a_finished_one_goes_on_at_the_users_word(self):
        self.unpack_sample("finished")
        self.succeeds(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"))
        self.assert_goes_on()

    def test_one_without_a_name_is_given_the_line_that_resumes_it(self):
        self.dir = self.dir.with_name("John's")
        for name in ("", "sea"):
            self.unpack_sample("unnamed")
            self.follow_advice(self.assert_refuses("--resume-as", name=name).replace("NAME", "sea"))
            self.assert_goes_on()
            shutil.rmtree(self.dir)

    def test_nor_is_it_passed_over_once_it_has_finished(self):
        self.unpack_sample("unnamed")
        released, = self.dir.glob("*/*/released")
        released.rename(released.with_name("finished"))
        self.follow_advice(self.assert_refuses("a job with no name has checkpoints there"))
        self.assert_goes_on()


class Advice(DiskTest):
    """What a refusal advises lets the job go on."""

    def test_for_another_number_of_ranks(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        text = self.assert_refuses("To go on from it, start 2 ranks", "--nodes 3")
        self.assertNotIn("--resume-as", text)
        self.assert_restores(1)
        self.follow_advice(self.assert_refuses("give it 2 ranks, and", "--nodes 3", name="ice"))
        self.assert_restores(1, name="ice")

    def test_for_another_program(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        (self.folder / "other").symlink_to(SAVER)
        line = (f"--nodes 2 --checkpoint-dir {self.dir}", "./other", "restore")
        self.follow_advice(self.succeeds(self.launch(*line)))
        self.assertIn("restored 1 whole", self.succeeds(self.launch(*line)))

    def test_for_a_folder_that_was_renamed_by_hand(self):
        self.run_saver("--nodes 2", "save=1 unfinished", name="ice")
        (self.dir / "ice").rename(self.dir / "sea")
        self.follow_advice(self.assert_refuses("was job 'ice'"))
        self.assert_restores(1)


class Adoptions(DiskTest):
    def adopt(self, **variables):
        return self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea", env=variables)

    def test_a_trial_of_the_new_name_gives_way(self):
        self.run_saver("--nodes 2", "restore")
        self.run_saver("--nodes 2", "save=1 unfinished", name="ice")
        self.succeeds(self.adopt())
        self.run_saver("--nodes 2", "restore save=2 unfinished")
        self.assertEqual(self.listing(), [(2, "whole"), (1, "whole")])
        self.assert_restores(2)

    def test_a_finished_run_of_another_name_is_not_taken(self):
        self.run_saver("--nodes 2", "save=1", name="ice")
        self.fails(self.adopt(), "holds no checkpoint of job 'sea'")

    def test_a_closed_folder_of_another_job_is_no_obstacle(self):
        self.run_saver("--nodes 2", "save=1 unfinished", name="ice")
        (self.dir / "other").mkdir(0)
        self.succeeds(self.start(*HUMBLY, LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"))
        (self.dir / "other").rmdir()
        self.assert_restores(1)

    def test_the_users_file_does_not_and_the_old_line_goes_on(self):
        line = ("--nodes 2", "restore save=1 unfinished")
        self.run_saver(*line, name="ice")
        (self.dir / "sea").mkdir()
        (self.dir / "sea" / "notes").touch()
        self.fails(self.adopt(), "notes is in the way")
        self.assertIn("restored 1 whole", self.run_saver(*line, name="ice"))

    def test_a_command_that_is_killed_changes_nothing(self):
        self.unpack_sample("unnamed")
        for rename in itertools.count(1):
            command = self.adopt(LD_PRELOAD=str(BIN / "libdying_command.so"),
                                 FATAL_RENAME=str(rename))
            if command.finish() != -signal.SIGKILL:
                break
            self.assert_refuses("a job with no name has checkpoints there")
            self.assertEqual(self.listing(), [(8, "whole")])
        self.assertGreater(rename, 3)
        self.assertIn("restored 8 whole", self.run_saver("--nodes 2", RESTORE_SAMPLE))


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
