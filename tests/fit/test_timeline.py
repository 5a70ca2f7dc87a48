"""What --timeline leaves behind when a job or its disk is in trouble."""

import json
import os
import signal

from harness import BIN, LANDFALL, LaunchTest, main, wait_for

RANK = BIN / "recorded_rank"
OPTIONS = "--nodes 2 --heap 1MiB --timeline steps.json"


class TimelineTest(LaunchTest):
    def barriers(self, name="steps.json"):
        events = json.loads((self.folder / name).read_text() + "]")
        return [event["args"] for event in events if event["name"] == "barrier commit"]


class Records(TimelineTest):
    def test_the_steps_of_ranks_that_never_leave_or_get_an_error(self):
        job = self.launch(OPTIONS, RANK, "20,say,await")
        job.await_text("is here", 2)
        wait_for(lambda: (self.folder / "steps.json").read_text().count("barrier commit") == 40,
                 "the steps")
        job.process.send_signal(signal.SIGTERM)
        self.fails(job, "SIGTERM")
        self.assertEqual(len(self.barriers()), 40)

    def test_each_job_of_a_run_in_a_file_of_its_own(self):
        for _ in range(2):
            self.succeeds(self.launch(OPTIONS, "sh", "-c", f"{RANK} 3 4 && {RANK} 5"))
            names = sorted(path.name for path in self.folder.glob("steps*"))
            self.assertEqual({name: len(self.barriers(name)) for name in names},
                             {"steps.json": 6, "steps.job2.json": 8, "steps.job3.json": 10})

    def test_each_job_of_a_program_without_a_launcher(self):
        for _ in range(2):
            self.succeeds(self.start(RANK, 3, 4, env={"LANDFALL_TIMELINE": "steps.json"}))
            self.assertEqual((len(self.barriers()), len(self.barriers("steps.job2.json"))), (3, 4))

    def test_jobs_that_form_side_by_side_in_files_of_their_own(self):
        self.succeeds(self.start(RANK, "--together", 3, 4, env={
            "LANDFALL_TIMELINE": "steps.json", "LANDFALL_HEAP": "1MiB"}))
        self.assertCountEqual([len(self.barriers(path.name))
                               for path in self.folder.glob("steps*")], [3, 4])
        self.fails(self.start(LANDFALL, "summary", "steps.json", "steps.job2.json"), "another job")

    def test_jobs_that_share_no_launcher_beside_one_that_lives(self):
        settings = {"LANDFALL_TIMELINE": "steps.json", "LANDFALL_HEAP": "1MiB"}
        first = self.start(RANK, "3,say,await,1", 7, env=settings)
        first.await_text("is here")
        for steps in (5, 6):
            self.succeeds(self.start(RANK, steps, env=settings))
        (self.folder / "go").touch()
        self.succeeds(first)
        self.assertEqual([len(self.barriers(f"steps{job}.json"))
                          for job in ("", ".job2", ".job3", ".job4")], [4, 5, 6, 7])

    def test_a_job_that_starts_beside_a_program_that_has_left_its_own(self):
        settings = {"LANDFALL_TIMELINE": "steps.json", "LANDFALL_HEAP": "1MiB"}
        first = self.start(RANK, 3, 4, "--idle", env=settings)
        first.await_text("in no job")
        self.succeeds(self.start(RANK, 5, env=settings))
        (self.folder / "go").touch()
        self.succeeds(first)
        self.assertEqual(len(self.barriers()), 3)
        self.assertEqual([len(self.barriers(f"steps.job{job}.json")) for job in (2, 3)], [4, 5])
        self.succeeds(self.start(RANK, 6, env=settings))
        self.assertEqual(len(self.barriers()), 6)

    def test_nothing_at_the_cost_of_a_file_that_was_opened_between_two_jobs(self):
        self.succeeds(self.start(RANK, 3, "--reopen", 4, "--write", env={
            "LANDFALL_TIMELINE": "steps.json", "LANDFALL_HEAP": "1MiB"}))
        self.assertEqual((self.folder / "output").read_text(), "line\n" * 40)
        self.assertEqual((len(self.barriers()), len(self.barriers("steps.job2.json"))), (3, 4))

    def test_nothing_after_a_restart_that_cannot_have_a_file(self):
        (self.folder / "steps.restart1.json").mkdir()
        job = self.launch(f"{OPTIONS} --max-restarts 1", "sh", "-c",
                          f"[ $LANDFALL_RESTARTS = 1 ] && {RANK} 3")
        self.assertEqual(self.succeeds(job).count("goes on without"), 2, job.text)

    def test_no_wait_as_work(self):
        self.succeeds(self.launch(OPTIONS, RANK, "1,spin,1"))
        self.assertLess(max(step["cpu_us"] for step in self.barriers()), 50_000)

    def test_whole_events_up_to_the_limit_on_files(self):
        text = self.succeeds(self.launch(OPTIONS, RANK, "limit,100"))
        self.assertEqual(text.count("raise ulimit -f"), 2, text)
        self.assertGreater(len(self.barriers()), 10)
        self.succeeds(self.start(LANDFALL, "summary", "steps.json"))


class StalledDisk(TimelineTest):
    def start_stalled(self, actions):
        (self.folder / "stall").touch()
        job = self.launch(OPTIONS, "env", f"LD_PRELOAD={BIN.parent}/lib/libstalled_disk.so", RANK,
                          actions)
        job.await_text("is here", 2)
        return job

    def test_holds_up_no_step_and_loses_none(self):
        job = self.start_stalled("600,say")
        (self.folder / "stall").unlink()
        self.succeeds(job)
        self.assertEqual(len(self.barriers()), 1200)

    def test_holds_up_no_error(self):
        job = self.start_stalled("1,say,1000000000")
        os.kill(*self.processes("recorded_rank", rank=1), signal.SIGKILL)
        self.fails(job, "rank 1")
        self.assertIn("died, or exited without leaving", job.text)


if __name__ == "__main__":
    main()
