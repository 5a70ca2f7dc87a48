"""A run is finished only once every rank has lived to exit with 0."""

import shutil

from harness import BIN, LANDFALL, main
from test_disk import SAVER, DiskTest

EXITER = BIN / "exiting_rank"


class ExitTest(DiskTest):
    def alone(self, how):
        """As under mpirun or srun, no process of Landfall learns how the rank ends."""
        return self.start(EXITER, how, env={"LANDFALL_CHECKPOINT_DIR": str(self.dir)})

    def launched(self, how, **keywords):
        return self.launch(f"--nodes 2 --checkpoint-dir {self.dir}", EXITER, how, **keywords)

    def begin_afresh(self):
        shutil.rmtree(self.dir, ignore_errors=True)
        self.touch("fault")

    def finished(self, *options):
        return self.start(LANDFALL, "finished", *options, self.dir).finish()

    def tearDown(self):
        self.await_end_of_all()
        super().tearDown()


class Deaths(ExitTest):
    def check(self, run, hows):
        for how in hows:
            with self.subTest(how):
                self.begin_afresh()
                self.assertNotEqual(run(how).finish(), 0)
                self.assertEqual(self.finished(), 1)
                self.assertRegex(self.succeeds(run(how)), "(?s)goes on from 1.*results")
                self.assertEqual(self.finished(), 0)

    def test_leave_a_run_unfinished_without_a_launcher(self):
        self.check(self.alone, ("main", "handler", "status", "destructor", "flush"))

    def test_and_with_one(self):
        self.check(self.launched, ("handler", "status"))


class ShortCuts(ExitTest):
    def test_the_launcher_answers_for_a_program_that_skips_exit(self):
        for how in "_exit", "exec":
            self.begin_afresh()
            self.succeeds(self.launched(how))
            self.assertEqual(self.finished(), 0, how)

    def test_also_after_a_restart_that_skips_it(self):
        self.begin_afresh()
        self.succeeds(self.launch(f"--max-restarts 1 --checkpoint-dir {self.dir}", "sh", "-c",
                                  f"[ -e done ] || {EXITER} _exit; "
                                  f"LANDFALL_JOB=ice {SAVER} save=1 raise=9#0"))
        self.assertEqual(self.finished(), 0)

    def test_without_one_only_its_caller_can(self):
        self.begin_afresh()
        self.succeeds(self.alone("_exit"))
        self.assertEqual((self.finished(), self.finished("--after-success")), (1, 0))


class JobsInTurn(ExitTest):
    def test_the_second_runs_after_one_rank_has_died_between_them(self):
        self.begin_afresh()
        self.fails(self.launched("between"), status=137)
        text = self.succeeds(self.launched("between"))
        self.assertEqual((text.count("first goes on"), text.count("second goes on")), (0, 2), text)
        self.assertEqual(self.finished("--after-success"), 0)

    def test_after_an_error_there_it_runs_on_the_users_word(self):
        self.begin_afresh()
        self.fails(self.launched("between_error"), status=3)
        refused = self.launched("between_error")
        self.fails(refused)
        self.assertRegex(refused.text, "'first' has not finished.*LANDFALL_RERUN=on")
        self.assertIn("second goes on",
                      self.succeeds(self.launched("between_error", env={"LANDFALL_RERUN": "on"})))


if __name__ == "__main__":
    main()
