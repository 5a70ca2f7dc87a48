"""Whose checkpoint it is, when a script or a program forms several jobs."""

import re
from pathlib import Path

from harness import BIN, LANDFALL, LaunchTest, main

SAVER = str(BIN / "saving_rank")
KILL = "barrier raise=9@1#0 barrier"
ADVICE = "LANDFALL_JOB=member$i ./model"


class ScriptTest(LaunchTest):
    job_name = ""

    def launch_script(self, script, options="--nodes 2 --max-restarts 1", **keywords):
        return self.launch(options, "sh", "-c", script, **keywords)

    def run_script(self, script, **keywords):
        return self.succeeds(self.launch_script(script, **keywords))

    def assert_answers(self, text, *expected):
        """Both ranks give each, in this order."""
        for rank in (0, 1):
            found = re.findall(f"(?m)^rank {rank}: ((?:restored|mismatch).*)", text)
            self.assertEqual(len(found), len(expected), text)
            for answer, wanted in zip(found, expected):
                self.assertIn(wanted, answer, text)

    def run_other_program(self, name):
        for attempt in (0, 1):
            (self.folder / f"model{attempt}").symlink_to(SAVER)
        return self.run_script(f"exec env LANDFALL_JOB={name} ./model$LANDFALL_RESTARTS "
                               f"restore#1 save=1#0 {KILL}")


def members(command, skip="[ -e done$m.$LANDFALL_RANK ]"):
    """Runs members 1 to 3 in turn. By default it skips those that have finished."""
    return (f"for m in 1 2 3; do {skip} && continue; {command} || exit; "
            "touch done$m.$LANDFALL_RANK; done")


class Ensembles(ScriptTest):
    """Members with names."""

    def test_the_manuals_script_outlives_a_kill_between_any_two_commands(self):
        manual = (Path(__file__).parents[2] / "docs/checkpoints.md").read_text()
        lines = re.search(r"```sh\n(for m in [^`]*JOB=member[^`]*)```", manual)[1].splitlines()
        model = self.folder / "model"
        model.write_text(f"#!/bin/sh\n{SAVER} exit_on_error restore say=member$1 save=$1 "
                         f"$([ $1 = 2 ] && echo $FAULT) && echo $1 > result.$1.$LANDFALL_RANK")
        model.chmod(0o755)
        kill = "[ $m$LANDFALL_RANK$LANDFALL_RESTARTS != 210 ] || kill -9 $$"
        for place in range(1, len(lines) + 1):
            with self.subTest(place):
                script = ([*lines[:place], kill, *lines[place:]] if place < len(lines) else
                          [f"export FAULT='{KILL}'", *lines])
                start = f"PATH={BIN}:$PATH; mkdir -p {place}; cd {place}; "
                start += "ln -s ../model . 2> /dev/null"
                text = self.run_script("\n".join([start, *script]))
                self.assertIn("restart 1 of 1", text)
                self.assertEqual(len(list(self.folder.glob(f"{place}/result.*"))), 6)
                for rank in (0, 1):
                    for step, member in re.findall(
                            rf"(?s)rank {rank}: restored (\d).*?rank {rank}: member(\d)", text):
                        self.assertEqual(step, member, text)

    def test_a_member_without_a_checkpoint_gets_none(self):
        text = self.run_script(members(
            f"LANDFALL_JOB=m$m {SAVER} restore $([ $m = 3 ] && echo {KILL}) save=$m"))
        self.assertIn("restart 1 of 1", text)
        self.assertNotRegex(text, "whole|mismatch")

    def test_a_member_gets_its_own_checkpoint_whatever_its_bootstrap(self):
        for own in ("", "1"):
            with self.subTest(own):
                text = self.run_script(f"mkdir -p run{own}; cd run{own}; " + members(
                    f"LANDFALL_JOB=m$m {SAVER} restore save=$m $([ $m = 2 ] && echo {KILL})"),
                    env={"OWN_BOOTSTRAP": own})
                self.assert_answers(text, "nothing", "nothing", "2 whole", "nothing")

    def test_the_member_after_a_skipped_interrupted_one_gets_none(self):
        # The members differ in nothing but their names.
        skip = "{ [ -e began$m.$LANDFALL_RANK ] || ! touch began$m.$LANDFALL_RANK; }"
        text = self.run_script(members(f"LANDFALL_JOB=m$m {SAVER} restore save=1 {KILL}", skip))
        self.assertIn("restart 1 of 1 from step 1", text)
        self.assertCountEqual([path.name for path in self.folder.glob("done*.0")],
                              ["done2.0", "done3.0"])
        self.assert_answers(text, "nothing", "nothing", "nothing")

    def test_a_fault_before_a_member_joins_leaves_it_without_a_checkpoint(self):
        text = self.run_script(members(
            "{ [ $m$LANDFALL_RANK$LANDFALL_RESTARTS != 210 ] && "
            f"LANDFALL_JOB=m$m {SAVER} restore save=1; }}"))
        self.assertIn("restart 1 of 1", text)
        self.assert_answers(text, "nothing", "nothing", "nothing")

    def test_after_a_fault_in_a_plot_its_model_gets_its_checkpoint_and_the_next_none(self):
        for number, (skip, answers) in enumerate((("false", ["1 whole"]),
                                                  ("[ $m$LANDFALL_RESTARTS = 11 ]", []))):
            with self.subTest(skip):
                text = self.run_script(f"mkdir -p {number}; cd {number}; " + members(
                    f"LANDFALL_JOB=m$m {SAVER} restore save=1 && {SAVER} {KILL}", skip))
                self.assert_answers(text, "nothing", *answers, "nothing", "nothing")

    def test_a_checkpoint_that_was_replaced_is_an_error_in_every_later_attempt(self):
        script = (f"LANDFALL_JOB=a {SAVER} restore save=1#0; "
                  f"LANDFALL_JOB=b {SAVER} restore save=2 {KILL} raise=9@1#1 barrier")
        text = self.run_script(script, options="--nodes 2 --max-restarts 2")
        replaced = "of job 'a': that of job 'b' has replaced it"
        self.assert_answers(text, "nothing", "nothing", replaced, "2 whole", replaced, "2 whole")

    def test_so_is_one_that_was_replaced_since_the_restart(self):
        script = (f"LANDFALL_JOB=a {SAVER} save=1; "
                  f"LANDFALL_JOB=b {SAVER} restore#1 save=7#0 {KILL}")
        self.assert_answers(self.run_script(script), "of job 'b': that of job 'a' has replaced it")

    def test_a_name_keeps_its_checkpoint_with_other_arguments_folder_and_input(self):
        script = ("m=$LANDFALL_RESTARTS; mkdir -p $m; cd $m; touch input; "
                  f"LANDFALL_JOB=sea {SAVER} say=$m restore#1 save=7#0 {KILL} < input")
        self.assert_answers(self.run_script(script), "7 whole")

    def test_but_not_with_another_program(self):
        self.assert_answers(self.run_other_program("sea"), "another program made it")

    def test_a_job_with_a_name_and_one_without_are_apart(self):
        for first, second in (("a", ""), ("", "a")):
            with self.subTest(first):
                script = (f"[ $LANDFALL_RESTARTS = 0 ] && name={first} || name={second}; "
                          f"LANDFALL_JOB=$name exec {SAVER} restore#1 save=7#0 {KILL}")
                self.assert_answers(self.run_script(script), "nothing")


class Misuse(ScriptTest):
    job_name = "sea"

    def test_an_ensemble_with_one_name_fails_also_after_a_restart(self):
        # Rank 1 is killed after the error. After that restart, member 2 is the first to ask.
        job = self.launch_script(
            members(f"{SAVER} exit_on_error#1 restore save=1 $([ $m = 2 ] && echo {KILL})"))
        self.fails(job, "exited with status 1")
        self.assertRegex(job.text, "second job that checkpoints as 'sea'.*" + re.escape(ADVICE))
        self.assertIn("step 1: two jobs have checkpointed under one name", job.text)
        self.assertEqual(job.text.count("saved"), 2, job.text)
        self.assertNotIn("whole", job.text)

    def test_so_does_one_with_a_folder_and_no_restarts_unless_its_jobs_are_shifts(self):
        line = f"{SAVER} exit_on_error restore save=1"
        job = self.launch_script(f"{line} unfinished && {line} && {line}",
                                 "--nodes 2 --checkpoint-dir saved")
        self.fails(job, "exited with status 1")
        self.assert_answers(job.text, "nothing", "1 whole", ADVICE)

    def test_a_finished_member_passes_nothing_to_one_of_its_name_with_other_arguments(self):
        script = f"{SAVER} say=$LANDFALL_RESTARTS restore#1 save=1#0 && {SAVER} {KILL}"
        self.assert_answers(self.run_script(script), "another command line")

    def test_a_program_that_gives_up_on_a_refusal_is_not_restarted(self):
        for ending in ("exit_on_error restore save=1", "save=1 abort=refused@1 barrier"):
            with self.subTest(ending):
                script = f"{SAVER} save=1 && {SAVER} {ending}"
                jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 3",
                                         "sh", "-c", script) for node in range(3)]
                for job in jobs:
                    job.finish()
                for job in jobs:
                    self.fails(job)
                    self.assertNotIn("restart 1 of", job.text)
                self.assertRegex("".join(job.text for job in jobs), "job failed: .*no restart can "
                                 "cure: rank . is in the second job .*" + re.escape(ADVICE))

    def test_but_one_that_has_checkpointed_since_is(self):
        script = f"{SAVER} restore#1 save=6#0 helper=3#0 save=7#0 barrier exit=1@1#0 barrier"
        self.assert_answers(self.run_script(script), "second job", "7 whole")

    def test_the_second_job_fails_on_all_ranks_of_all_launchers_and_replaces_nothing(self):
        script = f"{SAVER} restore#1 save=6#0 helper=3#0 save=7#0 {KILL}"
        jobs = [self.launch_node(node, "--nodes 2 --max-restarts 1", "sh", "-c", script)
                for node in range(2)]
        self.assert_answers("".join(self.succeeds(job) for job in jobs), "second job", "7 whole")

    def test_jobs_that_cannot_restart_need_no_names(self):
        text = self.run_script(members(f"LANDFALL_JOB= {SAVER} restore save=$m"),
                               options="--nodes 2")
        self.assert_answers(text, "nothing", "nothing", "nothing")

    def test_ranks_of_different_jobs_do_not_join(self):
        for name, other in (("r1", "job 'r1'"), ("", "a job with no name")):
            with self.subTest(other):
                job = self.launch_script(f"name=r0; [ $LANDFALL_RANK = 1 ] && name={name}; "
                                         f"LANDFALL_JOB=$name {SAVER} maximum=1", "--nodes 2")
                self.fails(job, f"rank 0 is in job 'r0', but rank 1 is in {other}")
                self.assertNotIn("maximum", job.text)

    def test_ranks_that_set_different_names_are_refused(self):
        text = self.run_script(f"{SAVER} name=r$LANDFALL_RANK restore save=1 name=a save=2")
        self.assert_answers(text, *["disagree on the job's name"] * 2)
        self.assertEqual(re.findall("saved .", text), ["saved 2"] * 2)

    def test_a_name_must_fit_a_file(self):
        for name in ("a/b", "..", ".a", "-a", "_a", "a b", "\u00e9", "a" * 65):
            with self.subTest(name):
                cause = "is not a name of 1 to 64 letters"
                self.fails(self.start(LANDFALL, "run", "true", env={"LANDFALL_JOB": name}), cause,
                           status=2)
                job = self.start(SAVER, env={"LANDFALL_JOB": name})
                self.assertEqual(job.finish(), 1)
                self.assertRegex(job.text, f"LANDFALL_JOB: .*{cause}")
                self.assertRegex(self.succeeds(self.start(SAVER, f"name={name}")),
                                 f"invalid_argument: .*{cause}")
        text = self.succeeds(self.start(SAVER, "name=" + "0aZ._-".ljust(64, "9"), "save=1"))
        self.assertEqual(re.findall("rank 0: (.*)", text), ["saved 1"])

    def test_a_name_cannot_change_once_it_is_in_use(self):
        text = self.succeeds(self.start(SAVER, "name=a", "name=b", "restore", "name=c"))
        self.assertEqual(re.findall("invalid_argument.* before the first", text),
                         ["invalid_argument: set_name must come before the first"])


class Unnamed(ScriptTest):
    """Only the launcher's own command may do without a name."""

    def assert_lacks_name(self, job, ranks):
        self.fails(job, "no restart can cure", "Add `--job NAME`", ADVICE)
        self.assertEqual(job.text.count(": mismatch: "), ranks, job.text)
        self.assertNotRegex(job.text, "restart 1 of|saved|restored")

    def test_that_gets_its_checkpoint_also_after_exec_and_in_another_folder(self):
        steps = f"restore#1 save=7#0 {KILL}"
        job = self.launch("--nodes 2 --max-restarts 1", SAVER, *steps.split())
        self.assert_answers(self.succeeds(job), "7 whole")
        script = f"mkdir -p $LANDFALL_RESTARTS; cd $LANDFALL_RESTARTS; exec env {SAVER} {steps}"
        self.assert_answers(self.run_script(script), "7 whole")

    def test_but_not_with_other_arguments(self):
        script = f"exec {SAVER} say=$LANDFALL_RESTARTS restore#1 save=7#0 {KILL}"
        self.assert_answers(self.run_script(script), "another command line")

    def test_or_as_another_program(self):
        self.assert_answers(self.run_other_program(""), "another program made it")

    def test_a_member_of_a_script_is_refused_before_it_can_leave_the_next_a_checkpoint(self):
        # The members differ only in a variable, and the script skips one that has begun.
        skip = "{ [ -e began$m.$LANDFALL_RANK ] || ! touch began$m.$LANDFALL_RANK; }"
        for number, call in enumerate(("restore", "save=1", "resize_as_saved")):
            with self.subTest(call):
                script = members(f"MEMBER=$m {SAVER} exit_on_error {call} save=1 {KILL}", skip)
                self.assert_lacks_name(self.launch_script(f"mkdir -p {number}; cd {number}; "
                                                          + script), 2)

    def test_all_ranks_are_refused_if_one_has_a_wrapper(self):
        script = (f"set -- {SAVER} exit_on_error restore; "
                  '[ $LANDFALL_RANK = 2 ] || exec "$@"; "$@"; exit')
        self.assert_lacks_name(self.launch_script(script, "--nodes 3 --max-restarts 3"), 3)

    def test_either_advice_helps(self):
        steps = f"restore#1 save=7#0 {KILL}; exit"
        for option, first in (("--job sea", ""), ("", "name=sea")):
            text = self.run_script(f"{SAVER} {first} {steps}",
                                   options=f"--nodes 2 --max-restarts 1 {option}")
            self.assert_answers(text, "7 whole")

    def test_a_job_that_makes_no_checkpoint_call_needs_none(self):
        self.assertIn("restart 1 of 1", self.run_script(f"{SAVER} {KILL}; exit"))

    def test_a_second_job_of_that_command_is_refused_once_the_first_has_restored(self):
        job = self.launch_script(f"exec {SAVER} restore helper=3")
        self.fails(job, "no restart can cure", "second job that checkpoints without a name")
        self.assertNotIn("saved", job.text)

    def test_a_finished_job_passes_nothing_on_once_the_next_has_joined(self):
        text = self.run_script(f"exec {SAVER} restore#1 save=1#0 leave#0 doomed_helper#0")
        self.assert_answers(text, "its job had no name")


class Owners(ScriptTest):
    """A job keeps its checkpoint, whatever other jobs come and go."""

    def test_a_job_keeps_its_checkpoint_after_a_helper_job(self):
        for helper in ("helper", "named_helper=3"):
            with self.subTest(helper):
                script = f"exec {SAVER} restore#1 {helper}#0 save=7#0 {KILL}"
                self.assert_answers(self.run_script(script), "7 whole")

    def test_a_job_does_not_get_its_helpers_checkpoint(self):
        text = self.run_script(f"exec {SAVER} restore named_helper=3#0 {KILL}")
        self.assert_answers(text, "nothing", "nothing")

    def test_the_last_job_gets_its_checkpoint_if_another_rank_has_reached_the_scripts_end(self):
        # A further Job of rank 1 keeps the launcher from taking the run for finished.
        script = (f"LANDFALL_JOB=sea {SAVER} restore#1 save=7#0 || exit; "
                  f"[ $LANDFALL_RANK$LANDFALL_RESTARTS != 10 ] || {SAVER} say=further")
        self.assert_answers(self.run_script(script), "7 whole")


if __name__ == "__main__":
    main()
