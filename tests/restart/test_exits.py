"""A run is finished only once its outermost caller has marked it, with the results synced."""

import os
import re
import shutil

from harness import BIN, FINISHED_BEFORE, LANDFALL, STOPPED, main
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

    def finished(self):
        return self.start(LANDFALL, "finished", self.dir).finish()

    def finish(self):
        return self.start(LANDFALL, "finish", self.dir).finish()

    def need_statuses_within_scripts(self):
        if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
            self.skipTest("before Linux 6.15, only a parent learns how a process has ended")

    def tearDown(self):
        self.await_end_of_all()
        super().tearDown()


class Deaths(ExitTest):
    def check(self, run, hows, marks=lambda: None):
        for how in hows:
            with self.subTest(how):
                self.begin_afresh()
                self.assertNotEqual(run(how).finish(), 0)
                self.assertEqual(self.finished(), 1)
                self.assertRegex(self.succeeds(run(how)), "(?s)goes on from 1.*results")
                marks()
                self.assertEqual(self.finished(), 0)

    def test_leave_a_run_unfinished_without_a_launcher(self):
        self.check(self.alone, ("main", "handler", "status", "destructor", "flush"),
                   lambda: self.assertEqual((self.finished(), self.finish()), (1, 0)))

    def test_and_with_one(self):
        self.check(self.launched, ("handler", "status"))


class FullDisks(ExitTest):
    def on_small_disk(self, script):
        return self.succeeds(self.start(
            "unshare", "--map-root-user", "--mount", "sh", "-c", f"""cd $(mktemp -dp .) &&
            mkdir disk && mount -t tmpfs -o nr_inodes=50,size=32m tmpfs disk || exit
            export LANDFALL_JOB=sea; {script}"""))

    def test_a_mark_needs_no_inode(self):
        for run, mark in (("LANDFALL_CHECKPOINT_DIR=disk/saved", f"{LANDFALL} finish disk/saved"),
                          (f"{LANDFALL} run --checkpoint-dir disk/saved --", ":")):
            self.assertIn("answer 0", self.on_small_disk(f"""
                {run} {SAVER} save=1 wait_for_disk await_file=go > said &
                until grep -qs 'the disk has it' said; do sleep 0.05; done
                seq -f disk/%g 50 | xargs touch 2> /dev/null
                touch go; wait; {mark}; {LANDFALL} finished disk/saved; echo answer $?"""))

    def test_results_that_the_last_flush_loses_fail_the_run_and_the_same_line_writes_them(self):
        text = self.on_small_disk(f"""
            line() {{ {LANDFALL} run --nodes 2 --checkpoint-dir saved -- sh -c \
                'exec {BIN}/late_results >> disk/results'; echo gives $?; }}
            fallocate -l 32m disk/other; line; rm disk/other; line; line; cat disk/results""")
        self.assertIn("its results may be lost", text)
        self.assertEqual(re.findall(r"gives \d+|sum \d+", text),
                         ["gives 1", "gives 0", "gives 73", "sum 7", "sum 7"], text)


class Repeats(ExitTest):
    def each_launch(self, name, *command):
        """Gives the launchers of one run, in each form that it can have."""
        folder = f"--nodes 2 {name} --checkpoint-dir {self.dir}"
        for options, launchers in (("", 0), ("--max-restarts 1", 0), ("", 2),
                                   ("--max-restarts 1 --spare-nodes 1", 3)):
            self.begin_afresh()
            yield lambda: [self.launch_node(node, f"{folder} {options}", *command)
                           for node in range(launchers)] or [
                               self.launch(f"{folder} {options}", *command)]

    def assert_refused(self, job, reason):
        self.assertEqual(job.finish(), 1, job.text)
        self.assertIn(reason, job.text)

    def assert_repeat(self, job, name):
        self.assertEqual(job.finish(), FINISHED_BEFORE, job.text)
        self.assertRegex(job.text, f"^landfall: this line has finished job '{name}'.*\n$")

    def test_a_finished_line_is_refused_and_starts_nothing_whoever_names_the_job(self):
        for option, prefix in ("--job sea", ""), ("", "LANDFALL_JOB=sea"), (
                "--job ice", "LANDFALL_JOB=sea"):
            script = f"{prefix} {SAVER} restore save=1 > results.$LANDFALL_RANK"
            for run in self.each_launch(option, "sh", "-c", script):
                list(map(self.succeeds, run()))
                for job in run():
                    self.assert_repeat(job, "sea")
                for rank in 0, 1:
                    self.assertIn("saved 1", (self.folder / f"results.{rank}").read_text())
                self.assertEqual(self.finished(), 0)

    def test_also_if_only_the_script_names_the_folder(self):
        def run():
            return self.launch("--nodes 2", "sh", "-c", f"LANDFALL_CHECKPOINT_DIR={self.dir} "
                               f"{SAVER} restore save=1 > results.$LANDFALL_RANK")
        self.succeeds(run())
        self.assert_repeat(run(), "sea")
        self.assertIn("saved 1", (self.folder / "results.0").read_text())
        self.begin_afresh()
        self.succeeds(run())

    def test_also_on_hosts_and_from_another_working_folder(self):
        options = f"--nodes 2 --job sea --checkpoint-dir {self.dir}"
        self.succeeds(self.launch(options, SAVER, "save=1"))
        self.assert_repeat(self.launch(f"{options} --hosts localhost,localhost", SAVER, "save=1"),
                           "sea")
        self.assert_repeat(self.start("env", "-C", "/", LANDFALL, "run", *options.split(), "--",
                                      SAVER, "save=1"), "sea")

    def test_also_on_a_spare_with_a_working_folder_of_its_own(self):
        def run(node):
            (self.folder / f"own{node}").mkdir(exist_ok=True)
            options = (f"--nodes 2 --spare-nodes 1 --max-restarts 1 --job sea --node-rank {node} "
                       f"--checkpoint-dir {self.dir} --rendezvous 127.0.0.1:{self.port}")
            return self.start("env", "-C", f"own{node}", LANDFALL, "run", *options.split(), "--",
                              SAVER, "restore", "save=1", env={"LANDFALL_TOKEN": "open sesame"})
        for job in [run(node) for node in range(3)]:
            self.succeeds(job)
        for job in [run(node) for node in range(3)]:
            self.assert_repeat(job, "sea")

    def test_members_with_one_command_are_told_apart_by_their_names(self):
        def member(name):
            return self.launch(f"--job {name} --checkpoint-dir {self.dir}", "sh", "-c",
                               f"{SAVER} restore save=1 $(cat $LANDFALL_JOB 2> /dev/null)")
        (self.folder / "two").write_text("unfinished")
        self.succeeds(member("one"))
        self.assertEqual(member("two").finish(), STOPPED)
        self.assert_repeat(member("one"), "one")
        (self.folder / "two").unlink()
        self.assertIn("restored 1 whole", self.succeeds(member("two")))

    def test_a_line_of_two_jobs_runs_again_only_once_both_may_go_on(self):
        def run():
            return self.launch(f"--checkpoint-dir {self.dir}", "sh", "-c", " && ".join(
                f"LANDFALL_JOB={name} {SAVER} restore save=1" for name in ("spinup", "main")))
        self.succeeds(run())
        self.succeeds(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", "main"))
        refused = run()
        self.assert_repeat(refused, "spinup")
        self.follow_advice(refused.text)
        self.assertEqual(self.succeeds(run()).count("restored 1 whole"), 2)

        # As if the launcher had been killed between its two marks.
        mark, = self.dir.glob("main/claim-000003/finished")
        mark.rename(mark.with_name("ended"))
        self.assert_repeat(run(), "spinup")
        self.assertEqual(self.finished(), 0)

    def test_a_run_that_was_too_short_for_a_checkpoint_has_finished_too(self):
        self.run_saver("--nodes 2", "restore")
        text = self.assert_refuses("holds a finished run", steps="restore barrier")
        self.assertNotIn("--resume-as", text)

    def test_such_a_job_is_reopened_without_the_checkpoints_of_its_neighbour(self):
        def run():
            return self.succeeds(self.launch(
                f"--checkpoint-dir {self.dir}", "sh", "-c", f"LANDFALL_JOB=spinup {SAVER} restore "
                f"&& LANDFALL_JOB=main {SAVER} restore save=5"))
        run()
        for name in "main", "spinup", "spinup":
            self.succeeds(self.start(LANDFALL, "checkpoints", self.dir, "--resume-as", name))
        self.assertRegex(run(), "(?s)restored nothing.*restored 5 whole")

    def test_a_finished_run_can_get_a_new_name(self):
        self.run_saver("--nodes 2", "save=1", name="spinup")
        self.succeeds(self.start(LANDFALL, "checkpoints", self.dir / "spinup", "--resume-as=sea"))
        self.assert_restores(1)

    def test_another_line_is_refused_until_the_advice_is_followed(self):
        def run(steps):
            return self.launch(f"--nodes 2 --job sea --checkpoint-dir {self.dir}", SAVER,
                               "exit_on_error", *steps.split())
        self.succeeds(run("save=1"))
        refused = run("restore save=2")
        self.fails(refused)
        advice = re.search("holds a finished run.*`landfall (.*)`", refused.text)[1]
        self.succeeds(self.start(LANDFALL, *advice.split()))
        self.assertIn("restored 1 whole", self.succeeds(run("restore save=2")))

    def test_under_another_launcher_only_the_same_arguments_go_on_from_an_unmarked_end(self):
        self.succeeds(self.alone("none"))
        self.assertRegex(self.succeeds(self.alone("none")), "(?s)no script has marked.*from 1")
        self.assert_refused(self.alone("other"), "has come to its end with other arguments")
        self.assertEqual(self.finish(), 0)
        self.assert_refused(self.alone("none"), "holds a finished run")

    def test_every_launcher_of_a_stopped_run_says_so_also_a_spare_and_a_servers(self):
        server = (f"[ $LANDFALL_RANK = 1 ] && exit; cd $(mktemp -dp .); "
                  f"OWN_BOOTSTRAP=files LANDFALL_SIZE=1 {SAVER} save=1 unfinished")
        for command in (SAVER, "save=1", "unfinished@1"), ("sh", "-c", server):
            for run in self.each_launch("--job sea", *command):
                for job in run():
                    self.assertEqual(job.finish(), STOPPED, job.text)
                self.assertEqual((self.finish(), self.finished()), (STOPPED, 1))

    def test_a_script_may_run_the_next_shift_itself(self):
        self.assertEqual(self.launch(f"--nodes 2 --job sea --checkpoint-dir {self.dir}", "sh", "-c",
                                     f"{SAVER} save=1 unfinished; {SAVER} restore").finish(), 0)
        self.assertEqual(self.finished(), 0)

    def test_a_line_without_checkpoints_does_not_mark_a_run_that_has_failed(self):
        options = f"--nodes 2 --job sea --checkpoint-dir {self.dir}"
        self.fails(self.launch(options, SAVER, "save=1", "leave", "exit=3"), status=3)
        self.succeeds(self.launch(options, SAVER, "barrier"))
        self.assertEqual(self.finished(), 1)


class ShortCuts(ExitTest):
    def test_the_launcher_answers_for_a_program_that_skips_exit(self):
        for how in "_exit", "exec":
            self.begin_afresh()
            self.succeeds(self.launched(how))
            self.assertEqual(self.finished(), 0, how)

    def test_also_within_a_script(self):
        self.need_statuses_within_scripts()
        for how in "_exit", "exec":
            self.begin_afresh()
            self.succeeds(self.launch(f"--nodes 2 --checkpoint-dir {self.dir}", "sh", "-c",
                                      f"{EXITER} {how} | cat; {LANDFALL} finished"))
            self.assertEqual(self.finished(), 0, how)

    def test_also_after_a_restart_that_skips_it(self):
        self.need_statuses_within_scripts()
        self.begin_afresh()
        self.succeeds(self.launch(f"--max-restarts 1 --checkpoint-dir {self.dir}", "sh", "-c",
                                  f"[ -e done ] || {EXITER} _exit; "
                                  f"LANDFALL_JOB=ice {SAVER} save=1 raise=9#0"))
        self.assertEqual(self.finished(), 0)

    def test_without_one_only_its_caller_can(self):
        self.begin_afresh()
        self.succeeds(self.alone("_exit"))
        self.assertEqual((self.finished(), self.finish(), self.finished()), (1, 0, 0))


class JobsInTurn(ExitTest):
    def test_the_second_runs_after_one_rank_has_died_between_them(self):
        self.begin_afresh()
        self.fails(self.launched("between"), status=137)
        text = self.succeeds(self.launched("between"))
        self.assertEqual((text.count("first goes on"), text.count("second goes on")), (0, 2), text)
        self.assertEqual((self.finish(), self.finished()), (0, 0))

    def test_the_first_is_not_finished_by_the_start_of_the_second(self):
        self.begin_afresh()
        self.assertEqual(self.alone("between_restored").finish(), -9)
        self.assertEqual(self.start(LANDFALL, "finished", self.dir / "first").finish(), 1)

    def test_nor_by_its_success_after_an_error_between_them(self):
        self.begin_afresh()
        self.fails(self.launched("between_error"), status=3)
        self.assertIn("second goes on", self.succeeds(self.launched("between_error")))
        self.assertEqual(self.start(LANDFALL, "finished", self.dir / "first").finish(), 1)


class LastVotes(ExitTest):
    def test_a_rank_that_dies_just_after_it_does_not_run_the_job_again(self):
        self.begin_afresh()
        jobs = [self.launch_node(node, "--nodes 2 --max-restarts 1", EXITER, "unheard")
                for node in range(2)]
        statuses = sorted(job.finish() for job in jobs)
        text = "".join(job.text for job in jobs)
        # The other rank's leave may fail too, and the job then restarts.
        self.assertIn((statuses, text.count("results")), (([1, 137], 1), ([0, 0], 2)), text)

    def test_a_program_does_not_go_on_from_a_destructor_that_failed_to_leave(self):
        (self.folder / "engines").touch()
        job = self.launch("--nodes 2 --max-restarts 1", BIN / "leaving_rank", "implicit")
        self.assertEqual(self.succeeds(job).count("results"), 2, job.text)

    def test_nor_once_progress_has_given_its_restart_back(self):
        (self.folder / "engines").touch()
        job = self.launch("--nodes 2 --max-restarts 1", BIN / "leaving_rank", "implicit", "late")
        self.assertEqual(self.succeeds(job).count("results"), 2, job.text)
        self.assertIn("restart 2 of 2", job.text)

    def test_unless_no_restart_can_follow(self):
        (self.folder / "engines").touch()
        job = self.launch("--nodes 2", BIN / "leaving_rank", "implicit")
        self.fails(job, status=137)
        self.assertEqual(job.text.count("results"), 1, job.text)

    def test_an_engine_that_dies_after_the_last_vote_does_not_run_the_job_again(self):
        job = self.launch("--nodes 2 --max-restarts 1", BIN / "leaving_rank")
        job.await_text("ready", 2)
        (self.folder / "draft").write_text(" ".join(map(str, self.processes("landfall-engine"))))
        (self.folder / "draft").rename(self.folder / "engines")
        self.assertEqual(self.succeeds(job).count("results"), 2, job.text)
        self.assertNotIn("died", job.text)


class OwnBootstraps(ExitTest):
    def test_must_leave_their_job_too(self):
        job = self.launch("--nodes 2", BIN / "saving_rank", "barrier", "exit=0",
                          env={"OWN_BOOTSTRAP": "1"})
        self.fails(job, "exited without leaving", status=1)


class HiddenEnds(ExitTest):
    def piped(self, script, options="", status=0):
        job = self.launch(f"--nodes 2 {options}", "sh", "-c",
                          f"{script} | cat; {LANDFALL} finished; echo answer $?")
        self.assertEqual(job.finish(), status, job.text)
        return job.text

    def assert_answers(self, text, *answers):
        self.assertEqual(sorted(re.findall(r"answer (\d+)", text)), list(answers), text)

    def test_a_pipe_hides_no_death_or_error_after_leaving(self):
        for how, options in ("main", ""), ("flush", "--max-restarts 1"), ("status", ""):
            with self.subTest(how):
                self.begin_afresh()
                options += f" --checkpoint-dir {self.dir}"
                self.assert_answers(self.piped(f"{EXITER} {how}", options, 1), "0", "1")
                self.assertEqual(self.finished(), 1)
                self.assert_answers(self.piped(f"{EXITER} {how}", options), "0", "0")
                self.assertEqual(self.finished(), 0)

    def test_nor_without_a_folder(self):
        self.assert_answers(self.piped(f"{SAVER} leave exit_in_order=3@1"), "0", "1")

    def test_nor_does_a_later_program_that_succeeds(self):
        self.begin_afresh()
        self.piped(f"{EXITER} main; LANDFALL_JOB=ice {SAVER} save=1",
                   f"--checkpoint-dir {self.dir}", status=1)
        self.assertEqual([self.start(LANDFALL, "finished", self.dir / name).finish()
                          for name in ("first", "ice")], [1, 1])

    def test_a_program_that_fails_before_it_joins_has_not_finished(self):
        self.assert_answers(self.piped("false"), "2", "2")
        self.assert_answers(self.piped(f"{SAVER} barrier && {LANDFALL} finished || exit; false"),
                            "2", "2")

    def run_script(self, script):
        return self.launch(f"--nodes 2 --checkpoint-dir {self.dir}", "sh", "-c", script)

    def test_a_filter_that_fails_leaves_the_run_unfinished(self):
        script = f"{EXITER} main | (cat > results; test -e room)"
        self.fails(self.run_script(script), status=1)
        self.assertEqual(self.finished(), 1)
        self.touch("room")
        self.succeeds(self.run_script(script))
        self.assertEqual(self.finished(), 0)

    def test_so_does_one_that_the_launcher_ends(self):
        job = self.launch(f"--nodes 2 --grace 10s --checkpoint-dir {self.dir}", "sh", "-c", f"""
            if [ $LANDFALL_RANK = 0 ]; then {EXITER} main | (held=$(cat); touch held; sleep 600); fi
            {EXITER} main || exit; until [ -e held ]; do sleep 0.05; done; exit 7""")
        self.fails(job, "had to end rank 0", status=7)
        self.assertEqual(self.finished(), 1)

    def test_so_does_any_later_failure_of_the_script(self):
        for rest in "; false", f"| cat; {LANDFALL} finished; false":
            shutil.rmtree(self.dir, ignore_errors=True)
            self.fails(self.run_script(f"{EXITER} main {rest}"), status=1)
            self.assertEqual(self.finished(), 1, rest)


class Servers(ExitTest):
    """Rank 0 has a job of its own, and rank 1 writes the results."""

    def script(self, server, before=""):
        return f"""if [ $LANDFALL_RANK = 0 ]; then {before}
            LANDFALL_JOB=sea {BIN}/partial_rank spared && touch left; exit; fi
            until rm left 2> /dev/null; do sleep 0.05; done; echo serving; {server}"""

    def serve(self, server, options="", before=""):
        script = self.script(server, before)
        return [self.launch_node(node, f"--nodes 2 --checkpoint-dir {self.dir} {options}",
                                 "sh", "-c", script) for node in range(2)]

    def test_a_run_is_finished_only_once_they_have_exited_with_0(self):
        for options in "", "--max-restarts 1":
            self.begin_afresh()
            for job in self.serve("kill -9 $$", options):
                self.fails(job, "SIGKILL")
            self.assertEqual(self.finished(), 1)
            self.assertIn("restored 7", "".join(map(self.succeeds, self.serve("true", options))))
            self.assertEqual(self.finished(), 0)

    def test_a_failure_after_the_job_has_left_does_not_run_it_again(self):
        for end, status in ("kill -9 $$", 137), ("exit 3", 3):
            self.begin_afresh()
            job = self.launch(f"--nodes 2 --max-restarts 1 --checkpoint-dir {self.dir}",
                              "sh", "-c", self.script(end))
            self.fails(job, "rank 1", status=status)
            self.assertEqual(job.text.count("restored"), 1, job.text)
            self.assertEqual(self.finished(), 1)

    def test_the_loss_of_all_machines_leaves_no_job_finished(self):
        jobs = self.serve("exec sleep 600", before=f"LANDFALL_JOB=ice {BIN}/partial_rank spared;")
        jobs[1].await_text("serving")
        self.kill_everything()
        for name in "ice", "sea":
            self.assertEqual(self.start(LANDFALL, "finished", self.dir / name).finish(), 1)


if __name__ == "__main__":
    main()
