"""Output that a runtime has dropped before a checkpoint, though it can be written again by then."""

from harness import BIN, LaunchTest, main


class DroppingTest(LaunchTest):
    def run_rank(self, program, how):
        return self.succeeds(self.launch("--max-restarts 1", BIN / program, how))


class Cxx(DroppingTest):
    def test_what_is_no_loss_of_results_ends_nothing(self):
        for how in "muted", "progress", "memory":
            with self.subTest(how):
                self.assertNotIn("restart 1", self.run_rank("dropping_rank", how))


if __name__ == "__main__":
    main()
