"""Whether a run is finished: after a signal, and after a fault near its end."""

import os
import re
import signal
from pathlib import Path

from harness import BIN, LANDFALL, main
from test_disk import DiskTest, FailingDiskTest, SAVER

STOPS = "block_sigterm restore save=1#0 say=ready await_sigterm@1#0 save=2#0"


class EndTest(DiskTest):
    def machines(self, steps, options="--spare-nodes 1 --max-restarts 1", wrapper=()):
        """Two nodes, and any spare. Returns once their ranks have said that they are ready."""
        meeting = f"--nodes 2 --rendezvous 127.0.0.1:{self.port}"
        jobs = [self.launch(f"{meeting} --node-rank {node} {options}", *wrapper, SAVER,
                            *steps.split(),
                            env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(node)})
                for node in range(3 if "--spare-nodes" in options else 2)]
        for job in jobs[:2]:
            job.await_text("ready")
        return jobs

    def named_machines(self, steps, options=""):
        return self.machines(steps, f"{options} --checkpoint-dir {self.dir}",
                             ("env", "LANDFALL_JOB=sea"))

    def lose(self, machine):
        pids = self.processes(machine=machine)
        self.freeze(pids)
        self.signal_all(pids, signal.SIGKILL)

    def assert_spare_goes_on(self, jobs, step):
        self.await_end_of_all()
        for job in (jobs[0], jobs[2]):
            self.assertIn(f"restored {step} whole", self.succeeds(job))

    def assert_folder_says(self, state):
        self.assertIn(f": {state};", self.succeeds(self.start(LANDFALL, "checkpoints", self.dir)))


class Signals(EndTest):
    def shut_down_node_1(self, steps, **keywords):
        jobs = self.machines(f"{STOPS} {steps}", **keywords)
        jobs[1].process.terminate()
        self.assert_spare_goes_on(jobs, 2)
        self.assertEqual(jobs[1].finish(), 143)

    def test_a_spare_steps_in_for_a_machine_whose_ranks_stop_in_good_order(self):
        self.shut_down_node_1("unfinished#0")

    def test_also_if_they_do_not_say_that_they_are_unfinished(self):
        self.shut_down_node_1("")

    def test_also_if_they_then_exit_with_an_error_within_a_script(self):
        self.shut_down_node_1("leave exit_in_order=75#0", wrapper=("sh", "-c", '"$@"; exit', "sh"))

    def test_without_a_restart_the_run_fails_and_the_same_line_goes_on(self):
        first, second = self.named_machines("block_sigterm save=1 say=ready await_sigterm@1 save=2")
        second.process.terminate()
        self.await_end_of_all()
        self.fails(second, "interrupted by SIGTERM", "before they had finished", status=143)
        self.fails(first, "before they had finished", status=1)
        self.assert_restores(2)

    def test_one_before_the_first_checkpoint_counts_too(self):
        job = self.saver("--nodes 2", "block_sigterm say=ready await_sigterm save=2")
        job.await_text("ready", 2)
        job.process.terminate()
        self.fails(job, "interrupted by SIGTERM", status=143)
        self.assert_restores(2)

    def test_so_does_one_with_which_the_launcher_ends_a_failed_run(self):
        # The wrappers fail, and leave their programs running.
        job = self.launch(f"--nodes 2 --grace 0s --checkpoint-dir {self.dir}", "sh", "-c",
                          f"LANDFALL_JOB=sea {SAVER} block_sigterm save=1 wait_for_disk "
                          "await_sigterm & until [ -e go ]; do sleep 0.05; done; exit 3")
        job.await_text("the disk has it", 2)
        self.touch("go")
        self.fails(job, "had to end", status=3)
        self.assert_restores(1)

    def test_one_after_leaving_does_not(self):
        job = self.saver("--nodes 2 --max-restarts 1",
                         "block_sigterm save=1 leave say=ready await_sigterm")
        job.await_text("ready", 2)
        job.process.terminate()
        self.assertNotIn("restart", self.succeeds(job))
        self.assert_folder_says("finished")

    def test_a_shift_that_any_rank_ends_of_its_own_accord_stops(self):
        self.run_saver("--nodes 2 --max-restarts 1", "save=1 unfinished@1")
        self.assert_restores(1)


class Faults(EndTest):
    def test_a_spare_steps_in_for_a_machine_that_is_lost_as_it_waits_in_leave(self):
        jobs = self.machines("restore save=1#0 say=ready tell_of_waiting@1#0 await_file=go@0 leave")
        jobs[1].await_text("has waited")
        self.lose(1)
        self.touch("go")
        self.assert_spare_goes_on(jobs, 1)

    def test_a_rank_that_dies_after_leaving_brings_no_restart_but_the_same_line_goes_on(self):
        for options, end in (("", "raise=9@1"), ("--max-restarts 1", "exit=3@0")):
            with self.subTest(end):
                job = self.saver(f"--nodes 2 {options}", f"save=1 leave {end}")
                self.fails(job)
                self.assertNotIn("restart", job.text)
                self.assert_restores(1)

    def test_a_run_whose_machine_is_lost_after_leaving_goes_on(self):
        first, _ = self.named_machines("save=1 leave say=ready await_file=never@1",
                                       "--max-restarts 1")
        self.lose(1)
        self.await_end_of_all()
        self.assertIn("outcome is unknown", first.text)
        self.assert_restores(1)

    def test_a_finished_run_goes_on_only_on_the_users_word(self):
        self.run_saver("--nodes 2", "save=1")
        self.assert_refuses("holds a finished run.*--resume-as sea")
        self.succeeds(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "sea"))
        self.assert_restores(1)

    def test_a_job_that_was_killed_after_leaving_does_not_hold_up_the_next(self):
        self.fails(self.saver("--nodes 2", "save=1 leave raise=15"))
        self.assertIn("restored nothing", self.run_saver("--nodes 2", "restore", name="ice"))

    def test_an_error_after_leaving_brings_no_restart_from_another_launcher(self):
        jobs = self.machines("say=ready leave exit=7@0 await_file=never",
                             "--max-restarts 1 --grace 0s")
        self.await_end_of_all()
        self.fails(jobs[0], status=7)
        self.assertEqual(jobs[0].text.count("ready"), 1)

    def test_a_failure_leaves_all_jobs_unfinished_that_ran_together(self):
        for end in ("exit_in_order=3", "raise=9"):
            self.fails(self.saver("--nodes 2", f"restore named_helper=2 save=1 leave {end}"))
            listing = self.succeeds(self.start(LANDFALL, "checkpoints", self.dir))
            self.assertEqual(listing.count(": stopped;"), 2, listing)

    def test_a_failed_job_with_its_own_bootstrap_fails_the_run_though_its_ranks_exit_with_0(self):
        for kind in ("1", "files"):
            job = self.launch("--nodes 2", "sh", "-c", f"{SAVER} barrier abort=wrong@0 barrier; :",
                              env={"OWN_BOOTSTRAP": kind})
            self.fails(job, "aborted: wrong", status=1)


class Scripts(EndTest):
    def ensemble(self, steps="", afterwards="true"):
        manual = (Path(__file__).parents[2] / "docs/checkpoints.md").read_text()
        model = self.folder / "model"
        model.write_text(f"#!/bin/sh\n{SAVER} exit_on_error restore save=$1 {steps} "
                         f"say=member$1 && {afterwards}")
        model.chmod(0o755)
        return self.launch(f"--nodes 2 --max-restarts 1 --checkpoint-dir {self.dir}", "sh", "-c",
                           re.search(r"```sh\n(for m in [^`]*JOB=member[^`]*)```", manual)[1],
                           env={"PATH": f"{BIN}:{os.environ['PATH']}"})

    def assert_all_members_run(self):
        text = self.succeeds(self.ensemble())
        self.assertEqual(re.findall(r"rank 0: (restored \w+|member.)", text),
                         ["restored 1", "member1", "restored nothing", "member2",
                          "restored nothing", "member3"])

    def test_the_manuals_ensemble_does_not_mark_a_member_that_stops_at_sigterm(self):
        job = self.ensemble("block_sigterm say=ready await_sigterm unfinished")
        job.await_text("ready", 2)
        job.process.terminate()
        self.assertEqual(job.finish(), 143, job.text)
        self.assert_all_members_run()

    def test_it_runs_again_a_member_that_has_finished_but_is_not_marked(self):
        job = self.ensemble(afterwards="echo ended && sleep 600")
        job.await_text("ended", 2)
        self.kill_everything()
        self.assert_all_members_run()

    def test_a_program_that_stops_before_it_joins_is_not_taken_for_the_one_before(self):
        job = self.launch("--nodes 1", "sh", "-c", f"""{SAVER} barrier && {LANDFALL} finished &&
            trap 'told=yes' TERM && echo ready && until [ $told ]; do sleep 0.05; done
            {LANDFALL} finished; echo answer $?""")
        job.await_text("ready")
        job.process.terminate()
        job.finish()
        self.assertIn("answer 1", job.text)

    def test_a_folder_tells_whether_its_runs_have_finished(self):
        for steps, status in (("barrier", 2), ("restore unfinished", 1), ("restore", 0),
                              ("save=1 unfinished", 1), ("restore barrier", 0)):
            # A finished name is not used again, so the last two are another job.
            is_second = steps in ("save=1 unfinished", "restore barrier")
            self.run_saver("--nodes 2", steps, name="ice" if is_second else "sea")
            self.assertEqual(self.start(LANDFALL, "finished", self.dir).finish(), status, steps)

    def test_a_question_that_has_no_answer_is_not_taken_for_an_unfinished_run(self):
        self.touch("file")
        for words, cause in (([], "has not started this"), ([""], "is empty"),
                             (["file"], "Not a directory")):
            self.fails(self.start(LANDFALL, "finished", *words), cause, status=2)


class FailingDisks(EndTest, FailingDiskTest):
    def test_a_run_that_ends_on_a_full_disk_is_finished_unless_it_then_fails(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.touch("full")
        self.fails(self.saver("--nodes 2", "restore save=2 leave exit_in_order=3@1"), status=3)
        self.assert_folder_says("stopped")
        self.run_saver("--nodes 2", "restore save=2")
        self.mend("full")
        self.assert_refuses("holds a finished run")
        self.assertIn("restored nothing", self.run_saver("--nodes 2", "restore", name="ice"))

    def test_a_signal_for_the_writers_does_not_count_once_the_ranks_are_leaving(self):
        job = self.saver("--nodes 2 --grace 10min", "save=1 wait_for_disk await_file=go save=2")
        job.await_text("the disk has it", 2)
        self.touch("stalled", "go")
        job.await_text("no checkpoint reaches the disk until it does")
        self.signal_all(self.processes("landfall-writer"), signal.SIGTERM)
        self.mend("stalled")
        self.succeeds(job)
        self.assert_folder_says("finished")

    def test_a_failure_counts_though_no_file_can_be_made(self):
        script = f"""mkdir disk && mount -t tmpfs -o nr_inodes=50 tmpfs disk || exit
            {LANDFALL} run --checkpoint-dir disk/saved -- {SAVER} save=1 wait_for_disk \\
                await_file=go leave exit_in_order=3 > said &
            until grep -qs 'the disk has it' said; do sleep 0.05; done
            seq -f disk/%g 50 | xargs touch 2> /dev/null
            touch go; wait; {LANDFALL} finished disk/saved; echo answer $?"""
        job = self.start("unshare", "--map-root-user", "--mount", "sh", "-c", script)
        self.assertIn("answer 1", self.succeeds(job))

    def test_leave_fails_if_a_machine_is_lost_while_it_waits_for_the_disk(self):
        first, _ = self.named_machines(
            "save=1 wait_for_disk say=ready await_file=go save=2 leave say=left", "--grace 10min")
        self.touch("stalled", "go")
        first.await_text("no checkpoint reaches the disk until it does")
        self.lose(1)
        self.mend("stalled")
        self.await_end_of_all()
        self.assertNotIn("rank 0: left", first.text)
        self.assert_restores(2)


if __name__ == "__main__":
    main()
