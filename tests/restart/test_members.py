"""Members of an ensemble that lack names of their own, and differ only in what they are given."""

from harness import LANDFALL, main
from test_disk import RackTest
from test_names import ADVICE, KILL, SAVER, ScriptTest

INTERRUPTED = f"{SAVER} restore#1 save=1#0 {KILL}"


class Variables(ScriptTest):
    def test_the_member_after_a_skipped_one_is_refused_and_told_which_differs(self):
        for change in ("MEMBER=$m", "env $([ $m = 0 ] && echo MEMBER=)",
                       "env $([ $m = 1 ] && echo MEMBER=)"):
            with self.subTest(change):
                text = self.run_script(f"m=$LANDFALL_RESTARTS; {change} {INTERRUPTED}")
                self.assert_answers(text, "another value of the variable MEMBER")
                self.assertIn(ADVICE, text)

    def test_also_among_more_than_a_request_can_name(self):
        many = {f"A_LONG_NAME_FOR_THE_VARIABLE_{number}": "" for number in range(3000)}
        text = self.run_script(f"MEMBER=$LANDFALL_RESTARTS {INTERRUPTED}", env=many)
        self.assert_answers(text, "another value of the variable")
        self.assert_answers(self.run_script(f"MEMBER=1 {INTERRUPTED}", env=many), "1 whole")

    def test_a_finished_member_passes_nothing_to_the_next_of_its_name(self):
        text = self.run_script(f"export LANDFALL_JOB=sea MEMBER=$LANDFALL_RESTARTS; "
                               f"{SAVER} restore#1 save=1#0 && {SAVER} {KILL}")
        self.assert_answers(text, "the variable MEMBER")

    def test_a_named_job_may_change_any_and_every_job_those_of_its_shell(self):
        for change in ("LANDFALL_JOB=sea LOG=$m", "TMPDIR=$PWD/$m OLDPWD=$m SHLVL=$m _=$m"):
            with self.subTest(change):
                text = self.run_script(f"m=$LANDFALL_RESTARTS; mkdir -p $m; {change} {INTERRUPTED}")
                self.assert_answers(text, "1 whole")


class Inputs(ScriptTest):
    def test_a_member_is_known_by_the_bytes_of_its_input(self):
        for line in ("echo $m > in.$LANDFALL_RANK; {} < in.$LANDFALL_RANK", "{} <<END\n$m\nEND"):
            for member, answer in (("$LANDFALL_RESTARTS", "other standard input"), (1, "1 whole")):
                with self.subTest(line=line, member=member):
                    text = self.run_script(f"m={member}; " + line.format(INTERRUPTED))
                    self.assert_answers(text, answer)

    def test_the_launchers_own_file_may_grow(self):
        (self.folder / "input").write_text("1\n")
        script = f"[ $LANDFALL_RANK$LANDFALL_RESTARTS = 01 ] && echo 2 >> input; {INTERRUPTED}"
        job = self.start("sh", "-c", 'exec "$@" < input', "sh", LANDFALL, "run", "--nodes", 2,
                         "--max-restarts", 1, "sh", "-c", script)
        self.assert_answers(self.succeeds(job), "1 whole")


class LostMemory(RackTest):
    def test_the_next_member_does_not_get_the_checkpoint_from_the_disk_either(self):
        options = ("--nodes 3 --spare-nodes 2 --max-restarts 1 --startup-timeout 1h "
                   f"--checkpoint-dir {self.dir}")
        script = (f"MEMBER=$LANDFALL_RESTARTS {SAVER} restore#1 save=1#0 wait_for_disk#0 "
                  "await_error#0")
        launchers = [self.launch_node(node, options, "sh", "-c", script) for node in range(5)]
        for launcher in launchers[:3]:
            launcher.await_text("the disk has it")
        self.lose(launchers[1:3])
        self.await_end_of_all()
        self.assertRegex(launchers[0].text, "(?s)from what is on disk.*the variable MEMBER")
        self.assertNotIn("restored", launchers[0].text)


if __name__ == "__main__":
    main()
