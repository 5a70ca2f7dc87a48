"""Named arrays restore on other boxes, and on any number of ranks."""

import re
import shutil

from harness import BIN, STOPPED, main
from test_disk import SAMPLES, DiskTest

GRID = BIN / "grid_rank"


class NamedTest(DiskTest):
    def run_grid(self, layout, steps, options=""):
        text = self.succeeds(self.launch(
            f"--ranks-per-node {layout} --checkpoint-dir {self.dir} {options}", GRID,
            *steps.split(), "unfinished"))
        self.assertNotIn("WRONG", text)
        return text

    def assert_whole(self, step, layout, steps="restore", times=1, options=""):
        text = self.run_grid(layout, steps, options)
        self.assertEqual(text.count(f"restored {step} whole"),
                         times * sum(map(int, layout.split(","))), text)
        return text

    def assert_refused(self, reason, layout, steps):
        text = self.run_grid(layout, steps)
        self.assertEqual(text.count(reason), sum(map(int, layout.split(","))), text)
        self.assertNotRegex(text, r"restored|: saved \d")


class OtherRanks(NamedTest):
    def test_a_run_changes_its_size_and_boxes_in_each_shift(self):
        self.run_grid("2,2", "save=1")
        for step, layout in enumerate(("1", "3,3,1", "2,1", "5", "1,1,1,1,1", "2,2"), 1):
            self.assert_whole(step, layout, f"cut={step} restore save={step + 1}")
        self.assertEqual(self.listing(), [(7, "whole"), (6, "whole")])

    def test_what_is_restored_has_two_copies_and_outlives_a_rank(self):
        self.run_grid("2,2,1", "cut=4 save=3")
        text = self.assert_whole(3, "2,1", "cut=5 restore barrier die@2#0 barrier", 2,
                                 "--max-restarts 1")
        self.assertIn("restart 1 of 1 from step 3", text)
        self.assertEqual(text.count("going back"), 1, text)

    def test_boundary_values_in_margins_follow_their_cells(self):
        self.run_grid("2,2", "boundary save=1")
        for step, layout in enumerate(("3", "2,2,1", "1"), 1):
            self.assert_whole(step, layout, f"boundary cut={step} restore save={step + 1}")

    def test_a_restore_of_a_part_keeps_the_rest(self):
        self.run_grid("2,2", "boundary save=1")
        for layout, flaw in (("2,1", "hole"), ("1,1", "void"), ("2,2,1", "hole")):
            self.assert_whole(1, layout, f"boundary flaw={flaw} restore wait_for_disk")
        self.assert_whole(1, "2,1", "boundary flaw=hole#0 restore barrier die@2#0 barrier", 2,
                          "--max-restarts 1")
        self.assert_whole(1, "4", "boundary cut=2 restore")

    def test_a_restore_keeps_the_order_of_the_saved_sizes(self):
        self.run_grid("2,2", "save=1")
        text = self.assert_whole(1, "3", "flaw=turned restore sizes")
        self.assertEqual(len(re.findall(r"sizes \d+ \d+ \d+ 8 24\n", text)), 3, text)

    def test_a_damaged_checkpoint_gives_way_to_one_of_a_third_size(self):
        self.run_grid("2,2", "save=1")
        self.assert_whole(1, "2,1", "restore save=2")
        with open(self.newest() / "part-1", "r+b") as part:
            part.seek(5000)
            part.write(b"damage")
        self.assertIn("passing over the checkpoint of step 2", self.assert_whole(1, "1,1"))


class OtherBoxes(NamedTest):
    def test_within_an_attempt(self):
        self.assert_whole(5, "3,1,2", "save=5 " + " ".join(
            f"cut={seed} restore" for seed in range(1, 21)), 20)

    def test_after_a_restart_and_beside_an_array_without_a_name(self):
        self.assert_whole(2, "2,2", "cut=1#0 cut=2#1 flaw=own save=2#0 barrier die@3#0 barrier "
                          "restore", options="--max-restarts 1")

    def test_names_may_come_in_another_order(self):
        self.run_grid("2,2", "save=1")
        for layout in ("2,2", "3"):
            self.assert_whole(1, layout, "flaw=turned restore")

    def test_a_program_goes_on_from_before_its_arrays_had_names(self):
        self.run_grid("2,2", "cut=1 flaw=nameless save=1")
        self.assert_refused("had 4 ranks, and this one has 3, but rank 0 saved an array without a "
                            "name. To go on from it, start 4 ranks", "3", "restore")
        self.assert_whole(1, "2,2", "cut=1 restore save=2")
        self.assert_whole(2, "3")


class Refusals(NamedTest):
    def test_a_restore_names_the_array_and_changes_nothing(self):
        self.run_grid("2,2", "save=1")
        for flaw, reason in (
                ("name", "passes array 'ocean', which was not saved"),
                ("fewer", "passes no array 'levels', which was saved"),
                ("type", "passes 32-bit integers as array 'salt', but saved 32-bit floats"),
                ("shape", "passes array 'sea' with 14 x 17 x 90 cells in 2 layers, but saved it "
                          "with 13 x 17 x 90")):
            for layout in ("2,2", "2,1"):
                with self.subTest(f"{flaw} on {layout}"):
                    self.assert_refused(reason, layout, f"flaw={flaw} restore")
        self.assert_refused("had 4 ranks, and this one has 3. To begin afresh, choose another "
                            "folder. To go on from it, start 4 ranks. Another number needs a "
                            "restore in which every array has a name", "3", "flaw=own restore")
        self.assertEqual(self.assert_whole(1, "3", "sizes restore").count("sizes 0 0 0 8 24"), 3)

    def test_cells_that_nobody_saved(self):
        self.run_grid("2,2", "flaw=hole save=1")
        for layout in ("2,2", "3"):
            self.assert_refused("cells that no rank saved", layout, "restore")
        self.assert_whole(1, "2,2", "flaw=hole restore")

    def test_a_checkpoint_names_the_array(self):
        for flaw, reason in (
                ("values", "passes array 'time' with other bytes than another rank"),
                ("order", "passes array 'sea', but not all ranks pass it in that place"),
                ("twice", "array 'time' is given twice"),
                ("size", "checkpoint: array 'sea': it has"),
                ("team", "array 'sea' has a decomposition over 1 of the job's 3 ranks")):
            with self.subTest(flaw):
                self.assert_refused(reason, "2,1", f"flaw={flaw} save=1")


class Output(NamedTest):
    def test_that_of_rank_0_is_cut_back_and_goes_on(self):
        self.run_grid("2,2", "restore open=series@0 write=1@0 save=1 write=lost@0")
        self.assert_whole(1, "3", "restore open=series@0 write=2@0 save=2")
        self.assertEqual((self.folder / "series").read_text(), "1\n2\n")

    def test_that_of_another_rank_ties_the_checkpoint_to_its_size(self):
        self.run_grid("2,2", "restore open=series@2 write=1@2 save=1")
        self.assert_refused("rank 2 had output files of its own", "3", "restore")
        self.assert_whole(1, "4", "cut=1 restore open=series@2 write=2@2")
        self.assertEqual((self.folder / "series").read_text(), "1\n2\n")

    def test_that_which_other_ranks_have_begun_since_is_undone_by_fewer(self):
        self.run_grid("3", "restore save=1 open=series@2 write=lost@2")
        self.assert_whole(1, "2", "restore open=series@1 write=2@1")
        self.assertEqual((self.folder / "series").read_text(), "2\n")


class C(DiskTest):
    PROGRAMS = ("named_c_rank",) * 3

    def test_shifts_of_other_sizes(self):
        for step, (program, ranks) in enumerate(zip(self.PROGRAMS, (4, 3, 6))):
            # One job has one program's name.
            (self.folder / "model").unlink(missing_ok=True)
            (self.folder / "model").symlink_to(BIN / program)
            job = self.launch(f"--ranks-per-node {ranks} --checkpoint-dir {self.dir}", "./model")
            self.assertEqual(job.finish(), STOPPED, job.text)
            self.assertEqual(job.text.count(f"restored {step} whole"), ranks, job.text)

    def test_a_checkpoint_without_margins_opens(self):
        (self.folder / "model").symlink_to(BIN / self.PROGRAMS[0])
        for ranks in (4, 3):
            folder = self.dir.with_name(str(ranks))
            shutil.copytree(SAMPLES / "format-1-without-margins", folder)
            job = self.launch(f"--ranks-per-node {ranks} --job sea --checkpoint-dir {folder}",
                              "./model")
            self.assertEqual(job.finish(), STOPPED, job.text)
            self.assertEqual(job.text.count("restored 1 whole"), ranks, job.text)


class Fortran(C):
    PROGRAMS = ("named_fortran_rank", "named_c_rank", "named_fortran_rank")


class LongTables(NamedTest):
    def test_that_votes_cannot_carry(self):
        self.run_grid("21,21", "cut=7 save=1")
        self.assert_whole(1, "4,3", "cut=8 restore")


if __name__ == "__main__":
    main()
