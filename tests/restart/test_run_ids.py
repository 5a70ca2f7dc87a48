"""Only launchers with equal run ids meet, and loops that are out of step catch up."""

import contextlib
import os
import re
import shlex
import signal
import time

from harness import BIN, GATHER, LANDFALL, LaunchTest, main

SAVER = str(BIN / "saving_rank")
PAIR = "--nodes 2 --max-restarts 2"
TRIO = PAIR + " --spare-nodes 1"
BOTH_KINDS = ("--nodes 2", PAIR)
WAITING = "waiting for the launchers of this one"


def await_file(name):
    return f"until [ -e {name} ]; do sleep 0.05; done"


class IdTest(LaunchTest):
    def line(self, node, options):
        return f"{LANDFALL} run {options} --node-rank {node} --rendezvous 127.0.0.1:{self.port}"

    def environment(self, node):
        return {"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(node),
                "LANDFALL_RUN_ID": ""}

    def node(self, node, options, script, **variables):
        return self.start(*self.line(node, options).split(), "--", "sh", "-c", script,
                          env={**self.environment(node), **variables})

    def loop(self, node, options, script):
        """One machine's shell, in which `run M ...` starts the launcher of run `loop.M`."""
        run = f'm=$1; shift; LANDFALL_RUN_ID=loop.$m {self.line(node, options)} "$@"'
        return self.start("sh", "-c", f"run() {{ {run}; }}; {script}; exit",
                          env=self.environment(node))

    def kill(self, machines=(), launchers=()):
        """Whole machines, and only the launchers of others, all at once."""
        victims = [pid for each in machines for pid in self.processes(machine=each)]
        victims += [pid for each in launchers for pid in self.processes("landfall", machine=each)]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in victims:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def touch(self, name):
        (self.folder / name).touch()

    def runs_of(self, job):
        """The runs whose ranks have said `ran-$LANDFALL_RUN_ID` on its machine."""
        job.finish()
        return [int(count) for count in re.findall(r"ran-loop\.(\d+)", job.text)]


class Sources(IdTest):
    STEP = {"SLURM_JOB_ID": "12", "SLURM_STEP_ID": "3"}

    def test_a_bad_id_is_refused_with_its_reason(self):
        for text, reason in (("a.", "ends with a dot"), (".5", "begins with a dot"),
                             ("../x", "begins with a dot"), ("a b", "has a space"),
                             ("a" * 201, "has over 200 bytes")):
            with self.subTest(text):
                self.fails(self.node(0, "--nodes 2", "true", LANDFALL_RUN_ID=text), reason,
                           status=2)

    def test_without_one_the_error_has_a_line_that_works(self):
        lines = []
        for node in (0, 1):
            job = self.node(node, "--nodes 2", "echo 'a  b' >> ran")
            self.fails(job, "--run-id or LANDFALL_RUN_ID", status=2)
            lines.append(shlex.split(job.text.split("each new run: ")[1]))
        self.assertFalse((self.folder / "ran").exists())
        for job in [self.start(*line, env=self.environment(0)) for line in lines]:
            self.succeeds(job)
        self.assertEqual((self.folder / "ran").read_text(), "a  b\n" * 2)

    def test_an_incomplete_one_is_refused(self):
        self.fails(self.node(0, "--run-id forecast.", "true"), "--run-id", "'forecast.'", status=2)
        self.fails(self.node(0, "", "true", LANDFALL_RUN_ID=".7"), "LANDFALL_RUN_ID", status=2)

    def test_the_option_comes_before_the_variable_and_that_before_slurm(self):
        for job in [self.node(0, "--nodes 2 --run-id a", "true", LANDFALL_RUN_ID="b"),
                    self.node(1, "--nodes 2", "true", LANDFALL_RUN_ID="a", **self.STEP)]:
            self.assertEqual(self.succeeds(job), "")

    def test_a_step_names_a_run_that_no_other_step_or_requeued_job_joins(self):
        first = self.node(0, PAIR, "true", **self.STEP)
        for change in ({"SLURM_STEP_ID": "4"}, {"SLURM_JOB_ID": "13"},
                       {"SLURM_RESTART_COUNT": "1"}):
            other = self.node(1, PAIR, "true", **{**self.STEP, **change})
            other.await_text("launcher 0 is in run slurm-12-0-3")
            self.kill_launcher(other)
        for job in (self.node(1, PAIR, "true", **self.STEP), first):
            self.succeeds(job)

    def test_slurm_gives_none_to_a_batch_script_or_a_tasks_shell(self):
        self.fails(self.node(0, "", "true", SLURM_JOB_ID="12"), "needs --run-id", status=2)
        self.fails(self.node(0, "", "true", SLURM_TASK_PID="1", **self.STEP), "`exec`", status=2)


class FirstStarts(IdTest):
    def without_the_word(self, node, options, word=""):
        return self.node(node, f"{options} --run-id a", "echo 'a  b' >> ran",
                         LANDFALL_NO_CHECKPOINT_DIR=word)

    def test_need_a_folder_and_the_error_has_a_line_that_works(self):
        lines = []
        for node, word in enumerate(("", "off")):
            job = self.without_the_word(node, PAIR, word)
            self.fails(job, "--no-checkpoint-dir", status=2)
            lines.append(shlex.split(job.text.split("Otherwise: ")[1]))
        self.assertFalse((self.folder / "ran").exists())
        environment = {**self.environment(0), "LANDFALL_NO_CHECKPOINT_DIR": ""}
        for job in [self.start(*line, env=environment) for line in lines]:
            self.succeeds(job)
        self.assertEqual((self.folder / "ran").read_text(), "a  b\n" * 2)

    def test_or_the_word_that_there_is_none(self):
        for job in [self.without_the_word(0, f"{PAIR} --no-checkpoint-dir"),
                    self.without_the_word(1, PAIR, "on")]:
            self.succeeds(job)
        self.fails(self.without_the_word(0, PAIR, "perhaps"), "LANDFALL_NO_CHECKPOINT_DIR",
                   status=2)

    def test_need_neither_without_restarts_or_on_one_machine(self):
        for job in [*(self.without_the_word(node, "--nodes 2") for node in (0, 1)),
                    self.launch(PAIR, "true", env={"LANDFALL_NO_CHECKPOINT_DIR": ""})]:
            self.succeeds(job)

    def test_use_a_folder_beside_the_word(self):
        for job in [self.node(node, f"{PAIR} --run-id a --no-checkpoint-dir --checkpoint-dir saved",
                              f"LANDFALL_JOB=sea {SAVER} restore save=1 wait_for_disk")
                    for node in (0, 1)]:
            self.assertNotIn("no setting", self.succeeds(job))
        self.assertTrue(list(self.folder.glob("saved/sea/checkpoint-*/record")))


class Commands(IdTest):
    def pair(self, options, *scripts):
        return [self.node(node, f"{options} --run-id a --startup-timeout 4s", script,
                          LANDFALL_DIFFERENT_COMMANDS="") for node, script in enumerate(scripts)]

    def test_that_differ_are_refused_and_shown(self):
        for options in BOTH_KINDS:
            for job in self.pair(options, "touch member1", "touch member2"):
                self.fails(job, "member1", "member2", "--run-id", "--different-commands")
        self.assertEqual(list(self.folder.glob("member*")), [])

    def test_also_far_from_their_beginning(self):
        for padding in ("\n", " " * 1000):
            for job in self.pair("--nodes 2", f"true {padding} true", f"true {padding} :"):
                self.fails(job, "disagree on the command")

    def test_may_differ_if_all_launchers_say_so(self):
        for options in BOTH_KINDS:
            jobs = self.pair(f"{options} --different-commands", "echo sea", "echo air")
            self.assertEqual([self.succeeds(job) for job in jobs], ["sea\n", "air\n"])

    def test_of_another_run_take_no_lost_launchers_place(self):
        script = f"LANDFALL_JOB=sea {SAVER} restore save=1 await_error#0"

        def start(node, script):
            return self.node(node, f"{PAIR} --run-id a", script, LANDFALL_DIFFERENT_COMMANDS="")
        first, second = start(0, script), start(1, script)
        second.await_text("saved")
        self.kill_launcher(second)
        other = self.node(1, f"{PAIR} --run-id a --startup-timeout 8s", f"{script} say=other",
                          LANDFALL_DIFFERENT_COMMANDS="")
        self.assertNotEqual(other.finish(), 0, other.text)
        self.assertIn("disagree on the command", other.text)
        for job in (start(1, script), first):
            self.assertIn("restored 1 whole", self.succeeds(job))


class Outsiders(IdTest):
    def test_wait_and_name_both_ids(self):
        for options in BOTH_KINDS:
            jobs = [self.node(node, f"{options} --run-id {name} --startup-timeout {3 + node}s",
                              "echo ran") for node, name in enumerate(("red.1", "blue.2"))]
            for job in jobs:
                self.fails(job, "red.1", "blue.2", "(--startup-timeout)")
                self.assertEqual(job.text.count(WAITING), 1, job.text)
                self.assertNotIn("ran\n", job.text)

    def test_with_another_layout_keep_no_launcher_from_its_place(self):
        for options in BOTH_KINDS:
            first = self.node(0, f"{options} --run-id red", "true")
            other = self.node(1, f"{options} --run-id blue --ranks-per-node 3", "true")
            other.await_text(WAITING)
            self.kill_launcher(other)
            for job in (self.node(1, f"{options} --run-id red", "true"), first):
                self.succeeds(job)

    def test_wait_for_the_run_before_however_long_it_lasts(self):
        for options, node in (("--nodes 2", 1), (TRIO, 2)):
            go = f"go{node}"
            old = [self.node(each, f"{options} --run-id red", f"echo ready; {await_file(go)}")
                   for each in range(node + 1)]
            old[0].await_text("ready")
            self.kill_launcher(old.pop())
            early = self.node(node, f"{options} --run-id blue --startup-timeout 4s", "true")
            early.await_text(WAITING)
            time.sleep(4.5)
            self.touch(go)
            for job in old:
                job.finish()
            for job in [self.node(each, f"{options} --run-id blue", "true")
                        for each in range(node)] + [early]:
                self.succeeds(job)

    def test_a_launcher_with_the_id_replaces_a_lost_one_if_commands_may_differ(self):
        script = f"{SAVER} restore save=1 await_error#0"
        first, second = (self.node(node, f"{PAIR} --run-id a", script) for node in (0, 1))
        second.await_text("saved")
        self.kill_launcher(second)
        for job in (self.node(1, f"{PAIR} --run-id a", f"exec {script}", MORE="1"), first):
            self.assertIn("restored 1 whole", self.succeeds(job))


class Loops(IdTest):
    RANK = f"-- sh -c '{GATHER} gather=1 say=ran-$LANDFALL_RUN_ID'"

    def test_a_late_machine_catches_up(self):
        for options in BOTH_KINDS:
            for late in (0, 1):
                first = self.loop(1 - late, options, f"run 8 --startup-timeout 1s {self.RANK}; "
                                  f"for m in 9 10; do run $m {self.RANK}; done")
                first.await_text("job failed")
                jobs = [first, self.loop(late, options,
                                         f"for m in 6 7 8 9 10; do run $m {self.RANK}; done")]
                self.assertEqual([self.runs_of(job) for job in jobs], [[9, 10]] * 2, jobs[1].text)
                self.assertIn("has gone on to run loop.9, and this is run loop.6", jobs[1].text)

    def test_machines_that_all_begin_at_other_runs_meet_at_the_latest(self):
        for options in ("--nodes 3", "--nodes 3 --max-restarts 1", TRIO):
            for firsts in ((1, 2, 3), (3, 1, 2)):
                jobs = [self.loop(node, options,
                                  f"for m in $(seq {first} 4); do run $m {self.RANK}; done")
                        for node, first in enumerate(firsts)]
                self.assertEqual([self.runs_of(job) for job in jobs][:2], [[3, 4]] * 2,
                                 [job.text for job in jobs])

    def test_a_loop_that_begins_again_waits_for_its_last_run_to_end(self):
        old = [self.loop(node, "--nodes 2", f"run 9 -- sh -c 'echo ready; {await_file('go')}'; "
                         f"run 1 {self.RANK}") for node in (0, 1)]
        old[1].await_text("ready")
        self.kill(launchers=[1])
        old[1].await_text(WAITING)
        self.touch("go")
        self.assertEqual([self.runs_of(job) for job in old], [[1]] * 2)

    def test_values_may_pass_between_machines_after_a_failed_start(self):
        def start(node):
            rank = f"{self.RANK} $((m + {node}))"
            return self.loop(node, "--nodes 2", f"m=1; run 1 --startup-timeout 1s {rank}; "
                             f"{await_file('go')}; for m in 2 3; do run $m {rank}; done")
        jobs = []
        for node in (0, 1):
            jobs.append(start(node))
            jobs[-1].await_text("job failed")
        self.touch("go")
        self.assertEqual([self.runs_of(job) for job in jobs], [[2, 3]] * 2)


class LostLaunchers(IdTest):
    """Every run has the same command line, folder and session."""

    RANK = (f"-- sh -c '[ $LANDFALL_RUN_ID = loop.2 ] && exec {SAVER} restore save=1 barrier "
            "say=ready await_error#0 await_file=go barrier say=ran-loop.2; "
            f"{SAVER} restore say=ran-$LANDFALL_RUN_ID'")

    def members(self, node, options, counts):
        return self.loop(node, options, f"for m in {counts}; do run $m {self.RANK}; done")

    def start_run_2(self, options, launchers):
        jobs = [self.members(node, options, "2 3") for node in range(launchers)]
        for job in jobs[:2]:
            job.await_text("ready")
        time.sleep(1)  # For a spare to see the attempt run.
        return jobs

    def test_the_next_run_of_a_killed_launchers_machine_does_not_replace_it(self):
        self.touch("go")
        jobs = self.start_run_2(PAIR + " --startup-timeout 4s", 2)
        self.kill(launchers=[1])
        self.assertEqual([self.runs_of(job) for job in jobs], [[3]] * 2, jobs[0].text)
        self.assertRegex(jobs[0].text, "job failed.*launcher 1 has gone on to run loop.3")
        self.assertEqual(jobs[1].text.count("restored nothing"), 2, jobs[1].text)

    def test_a_spare_does_and_the_next_run_waits(self):
        self.touch("go")
        jobs = self.start_run_2(TRIO, 3)
        self.kill(launchers=[1])
        self.assertEqual([self.runs_of(job) for job in jobs], [[2, 3], [3], [2]], jobs[0].text)

    def test_a_rebooted_machine_catches_up_and_takes_its_place(self):
        self.touch("go")
        first, lost = self.start_run_2(PAIR, 2)
        self.kill(machines=[1])
        lost.finish()
        jobs = [first, self.members(1, PAIR, "0 1 2 3")]
        self.assertEqual([self.runs_of(job) for job in jobs], [[2, 3]] * 2, jobs[1].text)
        self.assertIn("restored 1 whole", jobs[1].text)

    def test_it_does_so_beside_a_machine_that_has_gone_on(self):
        self.touch("go")
        options = "--nodes 3 --spare-nodes 1 --max-restarts 2"
        ahead, *others, spare = self.start_run_2(options, 4)
        self.kill(machines=[3], launchers=[0])
        spare.finish()
        ahead.await_text(WAITING)
        returned = self.members(3, options, "2 3")
        self.assertEqual([self.runs_of(job) for job in (ahead, *others, returned)],
                         [[3], [2, 3], [2, 3], [2]], returned.text)

    def test_a_spare_that_is_left_over_joins_no_later_run_and_gives_way(self):
        jobs = self.start_run_2(TRIO + " --startup-timeout 1h", 3)
        self.kill(launchers=[0, 1])
        self.assertEqual([self.runs_of(job) for job in jobs], [[3], [3], []], jobs[2].text)
        self.assertRegex(jobs[2].text, "outcome is unknown.*has gone on to run loop.3")
        self.assertEqual(jobs[2].process.returncode, 0, jobs[2].text)


class Reboots(IdTest):
    def test_after_the_last_restart_join_no_later_member(self):
        options = "--nodes 2 --max-restarts 1 --grace 1m"
        script = (f"[ -e go ] && exec {SAVER} say=ran-$LANDFALL_RUN_ID; "
                  "[ $LANDFALL_RESTARTS = 0 ] && exit 1; "
                  f"{SAVER} barrier say=ready await_error; {await_file('go')}; exit 1")
        survivor, lost = (self.loop(node, options, f"for m in 2 3; do run $m -- sh -c '{script}'; "
                                    "done") for node in (0, 1))
        lost.await_text("ready")
        self.kill(machines=[1])
        lost.finish()
        returned = self.loop(1, options, f"for m in 1 2 3; do run $m -- sh -c '{script}'; done")
        returned.await_text(WAITING)
        self.touch("go")
        self.assertEqual([self.runs_of(job) for job in (survivor, returned)], [[3]] * 2)

    def retry(self, options, launchers, lost):
        """The machines `lost` reboot in the first try, and begin to count again."""
        rank = f"[ -e again ] && exec {SAVER} restore; {SAVER} save=1 say=ready await_error"
        tries = f"export TRY; for TRY in 1 2 3; do run $TRY -- sh -c '{rank}' && break; done"
        jobs = [self.loop(node, options, tries) for node in range(launchers)]
        for node in lost:
            jobs[node].await_text("ready")
        time.sleep(1)  # For a spare to see the attempt run.
        self.touch("again")
        self.kill(machines=lost)
        for node in lost:
            jobs[node].finish()
            jobs[node] = self.loop(node, options, tries)
        for job in jobs:
            self.succeeds(job)
        self.assertIn("restored nothing", jobs[0].text)
        for job in jobs:
            self.assertLessEqual(len(re.findall("job failed|outcome is", job.text)), 1, job.text)

    def test_that_lose_the_checkpoint_fail_one_try(self):
        self.retry("--nodes 3 --max-restarts 2", 3, [1, 2])

    def test_that_leave_only_the_spare_fail_one_try(self):
        self.retry(TRIO + " --startup-timeout 5s", 3, [0, 1])


if __name__ == "__main__":
    main()
