"""The hooks that run before each checkpoint."""

from harness import BIN, LaunchTest, main

JOB = "--nodes 3 --max-restarts 1"


class Cxx(LaunchTest):
    def run_case(self, case):
        return self.succeeds(self.launch(JOB, BIN / "hooked_rank", case))

    def test_hooks_run_in_order_may_make_steps_and_may_change_the_arrays(self):
        text = self.run_case("nothing")
        self.assertEqual(text.count("restored 2 with 6"), 3, text)
        for rank in range(3):
            self.assertEqual((self.folder / f"series{rank}").read_text(), "1 once 2 ")
        self.assertEqual(text.count("invalid_argument: remove_hook: the job has no such hook"), 3)
        self.assertEqual(text.count("invalid_argument: before_checkpoint: `hook` is null"), 3)

    def test_hooks_run_without_restarts_too(self):
        self.start(BIN / "hooked_rank", "nothing").finish()
        self.await_end_of_all()  # No launcher waits for the engine.
        self.assertEqual((self.folder / "series0").read_text(), "1 once 2 ")

    def test_no_rank_gets_a_checkpoint_whose_hook_has_failed_on_one(self):
        for case, cause in (("throw", "hook before a checkpoint failed: the disk is full"),
                            ("throw_number", "no std::exception"),
                            ("end_thread", "its thread was ended"),
                            ("abort", "it has had enough")):
            with self.subTest(case):
                text = self.run_case(case)
                self.assertRegex(text, f"restart 1 of 1 from step 1: .*rank 1.*{cause}")
                self.assertNotIn("saved 2", text)
                self.assertEqual(text.count("rank_aborted: "), 3, text)
                self.assertEqual(text.count("restored 1 with 3"), 3, text)

    def test_a_slow_hook_is_no_silence(self):
        text = self.run_case("sleep")
        self.assertEqual(text.count("restored 2 with 6"), 3, text)

    def test_a_checkpoint_within_a_hook_is_refused(self):
        text = self.run_case("nest")
        self.assertIn("invalid_argument: checkpoint: another one is still running its hooks", text)
        self.assertEqual(text.count("restored 2 with 6"), 3, text)


class Binding:
    def run_case(self, case):
        return self.succeeds(self.launch(JOB, self.PROGRAM, case))

    def test_a_hook_runs_once_for_each_checkpoint_and_its_output_is_flushed(self):
        text = self.run_case("pass")
        self.assertEqual([text.count(f"hook {step}") for step in (1, 2)], [3, 3], text)
        self.assertIn("from step 2", text)

    def test_a_hook_that_fails_ends_the_attempt(self):
        text = self.run_case("fail")
        self.assertRegex(text, "from step 1: .*rank 1.*hook before a checkpoint failed: .* -7")
        self.assertEqual(text.count("checkpoint 2: rank_aborted"), 3, text)


class C(Binding, LaunchTest):
    PROGRAM = BIN / "hooked_c_rank"

    def test_a_hook_may_free_the_job(self):
        self.assertEqual(self.run_case("leave").count("checkpoint 2: invalid_argument"), 3)


class Fortran(Binding, LaunchTest):
    PROGRAM = BIN / "hooked_fortran_rank"


if __name__ == "__main__":
    main()
