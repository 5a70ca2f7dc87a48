"""A run is finished only once every rank has lived to exit with 0."""

import os
import re
import shutil

from harness import BIN, LANDFALL, main, wait_for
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

    def need_statuses_within_scripts(self):
        if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
            self.skipTest("before Linux 6.15, only a parent learns how a process has ended")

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


class FullDisks(ExitTest):
    def test_without_a_launcher_or_an_inode_each_rank_still_counts(self):
        for spare, end, answer in ("", "raise=9@1", 1), ("disk/1", "raise=9@2", 1), ("", "", 0):
            script = f"""cd $(mktemp -dp .) && mkdir disk &&
                mount -t tmpfs -o nr_inodes=50 tmpfs disk && : > said || exit
                for rank in 0 1 2; do LANDFALL_RANK=$rank {SAVER} save=1 wait_for_disk \
                    await_file=go leave {end} >> said & done
                until [ $(grep -c 'the disk has it' said) = 3 ]; do sleep 0.05; done
                seq -f disk/%g 50 | xargs touch 2> /dev/null
                rm -f {spare}; touch go; wait; {LANDFALL} finished disk/saved; echo answer $?"""
            job = self.start("unshare", "--map-root-user", "--mount", "sh", "-c", script,
                             env={"OWN_BOOTSTRAP": "files", "LANDFALL_SIZE": "3",
                                  "LANDFALL_CHECKPOINT_DIR": "disk/saved"})
            self.assertIn(f"answer {answer}", self.succeeds(job))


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
        self.assertEqual((self.finished(), self.finished("--after-success")), (1, 0))


class JobsInTurn(ExitTest):
    def test_the_second_runs_after_one_rank_has_died_between_them(self):
        self.begin_afresh()
        self.fails(self.launched("between"), status=137)
        text = self.succeeds(self.launched("between"))
        self.assertEqual((text.count("first goes on"), text.count("second goes on")), (0, 2), text)
        self.assertEqual(self.finished("--after-success"), 0)

    def test_the_first_is_finished_only_once_its_results_are_flushed(self):
        self.begin_afresh()
        job = self.alone("between_restored")
        self.assertEqual(job.finish(), -9)
        self.succeeds(self.start(LANDFALL, "finished", self.dir / "first"))
        self.assertIn("result of the first", job.text)

    def test_after_an_error_there_it_runs_on_the_users_word(self):
        self.begin_afresh()
        self.fails(self.launched("between_error"), status=3)
        refused = self.launched("between_error")
        self.fails(refused)
        self.assertRegex(refused.text, "'first' has not finished.*LANDFALL_RERUN=on")
        self.assertIn("second goes on",
                      self.succeeds(self.launched("between_error", env={"LANDFALL_RERUN": "on"})))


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


class HiddenEnds(ExitTest):
    def piped(self, script, options=""):
        return self.succeeds(self.launch(f"--nodes 2 {options}", "sh", "-c",
                                         f"{script} | cat; {LANDFALL} finished; echo answer $?"))

    def assert_answers(self, text, *answers):
        self.assertEqual(sorted(re.findall(r"answer (\d+)", text)), list(answers), text)

    def test_a_pipe_hides_no_death_or_error_after_leaving(self):
        for how, options in ("main", ""), ("flush", "--max-restarts 1"), ("status", ""):
            with self.subTest(how):
                self.begin_afresh()
                options += f" --checkpoint-dir {self.dir}"
                self.assert_answers(self.piped(f"{EXITER} {how}", options), "0", "1")
                self.assertEqual(self.finished(), 1)
                self.assert_answers(self.piped(f"{EXITER} {how}", options), "0", "0")
                self.assertEqual(self.finished(), 0)

    def test_nor_without_a_folder(self):
        self.assert_answers(self.piped(f"{SAVER} leave exit_in_order=3@1"), "0", "1")

    def test_nor_does_a_later_program_that_succeeds(self):
        self.begin_afresh()
        self.piped(f"{EXITER} main; LANDFALL_JOB=ice {SAVER} save=1",
                   f"--checkpoint-dir {self.dir}")
        self.assertEqual([self.start(LANDFALL, "finished", self.dir / name).finish()
                          for name in ("first", "ice")], [1, 0])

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

    def test_unlike_a_failure_that_cannot_be_the_filters(self):
        for rest in "; false", f"| cat; {LANDFALL} finished; false":
            shutil.rmtree(self.dir, ignore_errors=True)
            self.fails(self.run_script(f"{EXITER} main {rest}"), status=1)
            self.assertEqual(self.finished(), 0, rest)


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

    def test_the_loss_of_all_machines_leaves_only_the_last_job_unfinished(self):
        jobs = self.serve("exec sleep 600", before=f"LANDFALL_JOB=ice {BIN}/partial_rank spared;")
        jobs[1].await_text("serving")
        wait_for(lambda: self.start(LANDFALL, "finished", self.dir / "ice").finish() == 0,
                 "the first job's confirmation")
        self.kill_everything()
        self.assertEqual(self.finished(), 1)


if __name__ == "__main__":
    main()
