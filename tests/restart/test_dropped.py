"""Output that a runtime has dropped before a checkpoint, though it can be written again by then."""

from harness import BIN, LaunchTest, main


class DroppingTest(LaunchTest):
    def run_rank(self, program, how):
        return self.succeeds(self.launch("--max-restarts 1", BIN / program, how))


class Cxx(DroppingTest):
    def test_what_a_parted_cout_has_lost_ends_the_attempt(self):
        for how in "short", "long":
            with self.subTest(how):
                self.assertRegex(self.run_rank("dropping_rank", how), "(?s)kept 1\n.*from step 1: "
                                 ".*standard output: an earlier write has failed .File too large")

    def test_what_is_no_loss_of_results_ends_nothing(self):
        for how in "cleared", "muted", "progress", "memory":
            with self.subTest(how):
                self.assertNotIn("restart 1", self.run_rank("dropping_rank", how))


class Fortran(DroppingTest):
    def test_what_libgfortran_could_not_write_ends_the_attempt(self):
        for linking, how in (("shared", "open"), ("shared", "closed"), ("shared", "within"),
                             ("shared", "renamed"), ("shared", "stray"), ("shared", "strays"),
                             ("shared", "packed"), ("shared", "removed"),
                             ("shared", "fstat"), ("static", "fstat"),
                             ("static", "open"), ("static", "within")):
            with self.subTest(linking=linking, how=how):
                (self.folder / "series").unlink(missing_ok=True)
                self.assertRegex(self.run_rank(f"{linking}_dropping_rank", how),
                                 "from step 1: .*series: an earlier write has failed")

    def test_unless_it_has_made_up_for_that(self):
        self.assertNotIn("restart 1", self.run_rank("shared_dropping_rank", "mended"))
        self.assertEqual((self.folder / "series").read_text(), "onetwo")

    def test_unless_it_has_made_up_for_two_failures(self):
        self.assertNotIn("restart 1", self.run_rank("shared_dropping_rank", "twice"))
        self.assertEqual((self.folder / "series").read_text(),
                         "".join(f"{record:3000}\n" for record in range(1, 6)))

    def test_unless_the_file_was_deleted(self):
        self.assertNotIn("restart 1", self.run_rank("shared_dropping_rank", "deleted"))

    def test_a_loss_before_the_join_fails_the_first_checkpoint(self):
        for linking in "shared", "static":
            with self.subTest(linking):
                (self.folder / "series").unlink(missing_ok=True)
                self.assertIn("series: an earlier write has failed",
                              self.run_rank(f"{linking}_dropping_rank", "early"))

    def test_the_watch_leaves_the_programs_pointer_to_write_alone(self):
        self.assertIn("the pointer is null", self.run_rank("static_dropping_rank", "pointer"))


class Unloading(DroppingTest):
    def test_libgfortran_closes_its_units_only_after_the_flush(self):
        text = self.run_rank("unloading_host", BIN / "libunloaded_model.so")
        self.assertNotIn("restart 1", text)
        self.assertEqual((self.folder / "line").read_text().strip(), "buffered")


if __name__ == "__main__":
    main()
