"""What a job removes from --checkpoint-dir, and what it says when the file system refuses."""

import shutil

from harness import main
from test_disk import FailingDiskTest, Room


def saves(*steps):
    return "".join(f"save={step} wait_for_disk " for step in steps)


class Removals(FailingDiskTest):
    def test_the_users_files_stay(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        files = [self.dir / "sea" / name for name in (
            "tmp-notes", "tmp-regridded/notes", "tmp-checkpoint-2024-01-05/notes",
            "tmp-claim-1/notes", f"tmp-{self.newest().name}.copy/notes",
            f"{self.newest().name}/notes")]
        for file in files:
            file.parent.mkdir(exist_ok=True)
            file.touch()
        text = self.run_saver("--nodes 2", "restore " + saves(2, 3, 4, 5))
        self.assertEqual(len(list(self.dir.rglob("*notes"))), len(files))
        self.assertEqual(len(list(self.dir.rglob("part-0"))), 2)
        self.assertIn("holds other files", text)

    def test_a_checkpoint_that_cannot_be_removed_keeps_no_other(self):
        self.touch("stale")
        text = self.run_saver("--nodes 2", saves(1, 2, 3, 4, 5, 6))
        self.assertRegex(text, "an old checkpoint stays on disk: .*Stale file handle")
        self.assertEqual(len(list(self.dir.rglob("tmp-checkpoint-*"))), 1)
        self.assertEqual(self.listing(), [(6, "whole"), (5, "whole")])

    def test_nor_does_one_that_cannot_be_renamed(self):
        self.touch("stuck")
        text = self.run_saver("--nodes 2", saves(1, 2, 3, 4, 5, 6))
        self.assertRegex(text, "an old checkpoint stays on disk: .*not permitted")
        self.assertEqual(list(self.dir.rglob("tmp-checkpoint-*")), [])
        self.assertEqual(self.listing(), [(6, "whole"), (5, "whole"), (1, "whole")])

    def test_a_folder_that_a_late_node_has_made_again_is_removed(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        for prefix in ("", "tmp-"):
            folder = self.dir / "sea" / f"{prefix}checkpoint-000001-000002-{0:016}"
            folder.mkdir()
            (folder / "part-1").touch()
        self.assertNotIn("stays", self.run_saver("--nodes 2", "restore " + saves(2, 3)))
        self.assertEqual(len(list(self.dir.rglob("*checkpoint-*"))), 2)

    def test_a_later_writer_does_not_take_a_damaged_checkpoint_for_a_whole_one(self):
        self.run_saver("--nodes 2", saves(1, 2) + "unfinished")
        (self.newest() / "part-0").unlink()
        self.assert_restores(1)
        self.run_saver("--nodes 2", "save=3 unfinished")
        self.assertEqual(self.listing(1), [(3, "whole"), (2, "damaged"), (1, "whole")])

    def test_the_restored_twin_of_a_damaged_checkpoint_stays(self):
        self.touch("stuck")
        self.run_saver("--nodes 2", saves(1, 1) + "unfinished")
        self.mend("stuck")
        (self.newest() / "part-0").unlink()
        self.run_saver("--nodes 2", "restore save=2 unfinished")
        self.assertEqual(self.listing(1), [(2, "whole"), (1, "damaged"), (1, "whole")])


class Errors(FailingDiskTest):
    limit = Room.limit
    leave_three = Room.leave_three

    def test_a_job_that_restores_nothing_from_a_full_disk_removes_a_third_checkpoint(self):
        self.leave_three()
        self.run_saver("--nodes 2", "resize=1 " + saves(4), env=self.limit(0))
        self.assertEqual(self.listing(), [(4, "whole"), (3, "whole")])

    def test_a_stale_handle_is_named_on_any_node(self):
        for node in range(2):
            job = self.saver("--nodes 2", saves(1) + f"await_file=stale_on_{node} " + saves(2))
            job.await_text("the disk has it", 2)
            self.touch(f"stale_on_{node}")
            self.assertRegex(self.succeeds(job), "step 2 does not reach the disk: .*Stale file")
            self.mend(f"stale_on_{node}")
            shutil.rmtree(self.dir)

    def test_what_the_file_system_has_left_of_a_deleted_file_keeps_no_folder(self):
        self.run_saver("--nodes 1", saves(1) + "unfinished")
        for name in ".fuse_hidden0000002a00000001", ".nfs00000000000a3f2c00000001":
            (self.newest() / name).touch()
        self.assertNotIn("stays on disk", self.run_saver("--nodes 1", saves(2, 3, 4)))
        self.assertEqual(list(self.dir.glob("*/tmp-*")), [])

    def test_a_listing_from_a_cache_hides_no_checkpoint(self):
        self.touch("cached")
        self.assertEqual(self.run_saver("--nodes 2", saves(1, 2, 3)).count("the disk has it"), 6)
        self.assertEqual(self.listing(), [(3, "whole"), (2, "whole")])

    def test_a_failed_sync_after_a_record_takes_no_room_for_good(self):
        self.run_saver("--nodes 1", saves(1, 2) + "unfinished")
        self.touch("unsyncable_records")
        job = self.saver("--nodes 1", "restore " + saves(3) + "await_file=go " + saves(4, 5),
                         env=self.limit(1.3))
        job.await_text("the disk lacks it")
        self.mend("unsyncable_records")
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("the disk has it"), 2, job.text)
        self.assertEqual(self.listing(), [(5, "whole"), (4, "whole")])

    def test_no_step_is_on_disk_once_the_folder_is_found_removed(self):
        job = self.saver("--nodes 2", saves(1) + "await_file=go " + saves(2) + "on_disk")
        job.await_text("the disk has it", 2)
        self.dir.rename(self.dir.with_name("removed"))
        self.touch("go")
        self.assertEqual(self.succeeds(job).count("on disk: nothing"), 2, job.text)


if __name__ == "__main__":
    main()
