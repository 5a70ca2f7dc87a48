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


if __name__ == "__main__":
    main()
