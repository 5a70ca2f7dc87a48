"""How the launchers of one run begin and end it, and keep it apart from the next."""

import contextlib
import fcntl
import os
import re
import signal
import subprocess
import time

from harness import BIN, GATHER, LANDFALL, LaunchTest, main, wait_for

SAVER = str(BIN / "saving_rank")
# Longer than the silence limit, and than a first attempt waits for launchers to meet.
PAUSE = 4


def await_file(name):
    return f"until [ -e {name} ]; do sleep 0.05; done"


class RunTest(LaunchTest):
    PAIR = "--nodes 2 --max-restarts 2"
    TRIO = PAIR + " --spare-nodes 1"

    def node(self, node, options, script, **keywords):
        meeting = f"--node-rank {node} --rendezvous 127.0.0.1:{self.port}"
        return self.launch(f"{options} {meeting}", "sh", "-c", script, **keywords,
                           env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(node)})

    def signal_machine(self, node, number):
        for pid in self.processes(machine=node):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def touch(self, name):
        (self.folder / name).touch()


class Endings(RunTest):
    WRITES = (f"{SAVER} restore save=1 || exit; [ $LANDFALL_RANK = 1 ] && exit; echo writing; "
              + await_file("go"))

    def start_writing(self, options, count):
        jobs = [self.node(node, options, self.WRITES) for node in range(count)]
        jobs[0].await_text("writing")
        wait_for(lambda: len(self.processes(machine=1)) == 2, "the end of node 1's processes")
        return jobs

    def test_a_node_that_pauses_after_leaving_is_awaited(self):
        jobs = self.start_writing(self.TRIO, 3)
        self.signal_machine(0, signal.SIGSTOP)
        time.sleep(PAUSE)
        self.touch("go")
        self.signal_machine(0, signal.SIGCONT)
        for job in jobs:
            self.assertNotIn("restart", self.succeeds(job))

    def test_a_job_that_may_have_finished_keeps_its_checkpoint_from_the_next_run(self):
        first, second = self.start_writing(self.PAIR, 2)
        self.kill_launcher(first)
        self.touch("go")
        early = self.node(0, self.PAIR, self.WRITES)
        self.assertEqual(second.finish(), 1, second.text)
        self.assertIn("outcome is unknown", second.text)
        for job in (early, self.node(1, self.PAIR, self.WRITES)):
            self.assertIn("restored nothing", self.succeeds(job))

    def test_a_launcher_that_missed_the_end_does_not_call_it_a_failure(self):
        script = f"{SAVER} save=1 await_error"
        jobs = [self.node(node, "--nodes 3 --spare-nodes 1 --max-restarts 1", script)
                for node in range(4)]
        jobs[2].await_text("saved")
        # To launcher 2 this is as if the others had finished while it was cut off.
        for node in (0, 1, 3):
            self.signal_machine(node, signal.SIGSTOP)
        for node in (0, 1, 3):
            self.signal_machine(node, signal.SIGKILL)
        self.assertEqual(jobs[2].finish(), 1)
        self.assertRegex(jobs[2].text, "outcome is unknown.*may have finished the job")
        self.await_end_of_all()

    def test_nor_does_one_that_holds_the_whole_checkpoint(self):
        jobs = [self.node(node, self.TRIO + " --startup-timeout 5s", f"{SAVER} save=1 await_error")
                for node in range(3)]
        jobs[0].await_text("saved")
        time.sleep(1)  # The spare must have seen the job run.
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in (1, 2):
                self.signal_machine(node, number)
        for job in jobs:
            job.finish()
        self.await_end_of_all()
        self.assertRegex(jobs[0].text, "outcome is unknown.*no spare is left.*may have finished")


class Successors(RunTest):
    def test_take_no_failure_from_the_run_before(self):
        # One command for both runs, so that only their order tells them apart.
        script = (f"[ -e again$LANDFALL_RANK ] && exec {SAVER} say=second; "
                  f"{SAVER} barrier raise=9@1 await_file=go#1 barrier")
        options = "--nodes 2 --max-restarts 1 --grace 1m"
        old = [self.node(node, options, script) for node in (0, 1)]
        self.fails(old[1], "no restart is left")
        self.touch("again1")
        early = self.node(1, options, script)
        time.sleep(1)
        self.touch("go")
        self.fails(old[0], "no restart is left")
        self.touch("again0")
        for job in (self.node(0, options, script), early):
            self.assertIn("second", self.succeeds(job))

    def test_start_after_sigterm_for_the_run_before(self):
        script = (f"[ -e again ] && exec {SAVER}; {SAVER} save=1 await_error; "
                  f"[ $LANDFALL_RANK = 1 ] && {await_file('go')}; exit 1")
        options = self.PAIR + " --grace 1m --startup-timeout 20s"
        old = [self.node(node, options, script) for node in (0, 1)]
        for job in old:
            job.await_text("saved")
        for job in reversed(old):
            job.process.terminate()
        old[0].finish()
        self.touch("again")
        early = self.node(0, options, script)
        time.sleep(1)
        self.touch("go")
        old[1].finish()
        for job in (self.node(1, options, script), early):
            self.succeeds(job)

    def member(self, node, options, number):
        return self.node(node, options + " --startup-timeout 5s",
                         f"{SAVER} say=member{number} await_error#0")

    def test_with_another_command_replace_no_lost_launcher(self):
        first, second = (self.member(node, self.PAIR, 1) for node in (0, 1))
        second.await_text("member1")
        self.kill_launcher(second)
        stranger = self.member(1, self.PAIR, 2)
        self.fails(first, "launcher 1 has another command line")
        self.assertNotIn("member", stranger.text)
        stranger.process.terminate()
        stranger.finish()

    def test_wait_for_the_run_before_however_long_it_lasts(self):
        old = [self.node(node, self.TRIO, f"{SAVER} save=1 await_file=go") for node in range(3)]
        old[0].await_text("saved")
        old[2].process.terminate()
        old.pop().finish()
        early = self.node(2, self.TRIO + " --startup-timeout 5s", "true")
        early.await_text("waiting for that to end")
        time.sleep(5.5)
        self.touch("go")
        for job in old:
            self.succeeds(job)
        for job in (*(self.node(node, self.TRIO, "true") for node in (0, 1)), early):
            self.succeeds(job)

    def test_take_no_spare_that_is_left_from_the_run_before(self):
        first, second, stranger = (self.member(node, self.TRIO, number)
                                   for node, number in enumerate((2, 2, 1)))
        second.await_text("member2")
        self.kill_launcher(second)
        self.fails(first, "no spare is left")
        stranger.process.terminate()
        stranger.finish()
        self.assertNotIn("member", stranger.text)


class EarlySuccessors(RunTest):
    """Machine 1 begins the next run while a survivor on machine 0 still saves its work."""

    def run_node(self, node, options, token, *steps):
        return self.launch_node(node, "--nodes 2 " + options, SAVER, *steps, token=token)

    def follow(self, options, next_options, next_token, is_killed=False):
        go = f"go{len(self.started)}"
        fault = "sleep=600@1" if is_killed else "raise=9@1"
        steps = ("barrier", "say=ready", fault, f"await_file={go}#1" if options else
                 f"await_file={go}", "barrier")
        old = [self.run_node(node, options, "one", *steps) for node in (0, 1)]
        if is_killed:
            old[1].await_text("ready")
            old[1].process.kill()
        old[1].finish()
        early = self.run_node(1, f"{options} {next_options}", next_token)
        time.sleep(1)
        self.touch(go)
        self.assertNotEqual(old[0].finish(), 0)
        self.assertIsNone(early.process.poll(), early.text)
        for job in (self.run_node(0, f"{options} {next_options}", next_token), early):
            self.succeeds(job)

    def test_wait_with_another_token(self):
        self.follow("", "", "two")

    def test_wait_with_another_token_for_a_run_with_restarts(self):
        self.follow("--max-restarts 1", "", "two")

    def test_wait_with_another_layout_for_a_run_with_restarts(self):
        self.follow("--max-restarts 1", "--ranks-per-node 2", "one")

    def test_wait_with_another_command_in_place_of_a_killed_launcher(self):
        self.follow("", "", "one", is_killed=True)


class LoopTest(RunTest):
    def loop(self, node, options, script):
        """One machine's shell, in which `run` starts a launcher, and `last` becomes one."""
        run = (f"{LANDFALL} run {options} --node-rank {node} --rendezvous 127.0.0.1:{self.port}"
               ' "$@"')
        return self.start("sh", "-c",
                          f"run() {{ {run}; }}; last() {{ exec {run}; }}; {script}; exit",
                          env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(node),
                               "TMPDIR": str(self.folder), "MACHINE": str(node)})

    def notes(self):
        return list(self.folder.glob("landfall-run-*"))


class LostRuns(LoopTest):
    """Launchers come back to a run that is then given up, and all others are started again."""

    def test_are_a_new_job_once_a_node_has_reported_the_loss(self):
        script = (f"[ -e again ] && exec {SAVER} restore; {SAVER} save=1 say=ready await_error; "
                  f"{await_file('go')}; exit 1")
        options = "--nodes 3 --max-restarts 1 --grace 1m --startup-timeout 30s"
        survivor, *lost = (self.node(node, options, script) for node in range(3))
        for job in (survivor, *lost):
            job.await_text("ready")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in (1, 2):
                self.signal_machine(node, number)
        for job in lost:
            job.finish()
        self.touch("again")
        # They may find the loss certain before the survivor does, and then try again.
        line = f"run -- sh -c '{script}'"
        early = [self.loop(node, options, f"{line} || {line}") for node in (1, 2)]
        time.sleep(1)  # If they miss the old run, they are only new launchers.
        self.touch("go")
        self.fails(survivor, "the checkpoint of step 1 is lost")
        for job in (self.node(0, options, script), *early):
            self.assertIn("restored nothing", self.succeeds(job))

    def test_do_not_join_the_survivors_next_member(self):
        script = (f"[ -e again ] && exec {SAVER} say=joined; {SAVER} save=1 say=ready await_error; "
                  f"{await_file('go')}; exit 1")
        options = "--nodes 3 --max-restarts 1 --grace 1m --startup-timeout 20s"
        first, second = (f"run -- sh -c '{script}' member{member}" for member in (1, 2))
        survivor = self.loop(0, options, f"{first}; {second}")
        lost = [self.loop(node, options, first) for node in (1, 2)]
        for job in (survivor, *lost):
            job.await_text("ready")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in (1, 2):
                self.signal_machine(node, number)
        for job in lost:
            job.finish()
        self.touch("again")
        returned = [self.loop(node, options, first) for node in (1, 2)]
        wait_for(lambda: all(self.processes("landfall-keeper", machine=node) for node in (1, 2))
                 or any("job failed" in job.text for job in returned), "the new launchers")
        time.sleep(PAUSE)  # Nothing shows that they have met the old run.
        self.touch("go")
        for job in (survivor, *returned):
            self.assertNotEqual(job.finish(), 0, job.text)
            self.assertNotIn("joined", job.text)


class Reboots(LoopTest):
    """Machine 1 is lost, and begins its loop again while the others are still in the run."""

    def reboot(self, lost, options, script):
        lost.await_text("ready")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            self.signal_machine(1, number)
        lost.finish()
        return self.loop(1, options, script)

    def test_after_the_last_restart_join_no_later_member(self):
        options = "--nodes 2 --max-restarts 1 --grace 1m --startup-timeout 5s"
        script = (f"[ -e go ] && exec {SAVER} say=joined; [ $LANDFALL_RESTARTS = 0 ] && exit 1; "
                  f"{SAVER} barrier say=ready await_error; {await_file('go')}; exit 1")
        first, second = (f"run -- sh -c '{script}' member{member}" for member in (1, 2))
        survivor = self.loop(0, options, f"{first}; {second}")
        returned = self.reboot(self.loop(1, options, first), options, first)
        wait_for(lambda: self.processes("landfall-keeper", machine=1), "the new launcher")
        time.sleep(2)  # Nothing shows that it has met the old run.
        self.touch("go")
        for job in (survivor, returned):
            self.assertNotEqual(job.finish(), 0, job.text)
            self.assertNotIn("joined", job.text)

    def test_join_no_other_member_at_the_same_try(self):
        options = "--nodes 2 --max-restarts 1 --grace 1m --startup-timeout 5s"
        script = (f"[ -e go ] && exec {SAVER} say=joined; [ $LANDFALL_RESTARTS = 0 ] && exit 1; "
                  f"{SAVER} barrier say=ready await_error; {await_file('go')}; exit 1")
        loop = f"for TRY in 1 2 3; do export TRY; run -- sh -c '{script}' && break; done"
        first, second = (f"export SEED={seed}; {loop}" for seed in (1, 2))
        survivor = self.loop(0, options, second)
        returned = self.reboot(self.loop(1, options, second), options, first)
        wait_for(lambda: self.processes("landfall-keeper", machine=1), "the new launcher")
        time.sleep(2)  # Nothing shows that it has met the old run.
        self.touch("go")
        for job in (survivor, returned):
            job.finish()
        for job in (survivor, returned):
            self.assertNotIn("joined", job.text)

    def test_in_a_later_member_join_none_after_it(self):
        options = self.TRIO + " --startup-timeout 5s"
        first, third, fourth = (f"run -- echo joined{member}" for member in (1, 3, 4))
        second = f"run -- {SAVER} save=1 barrier say=ready await_error#0 await_file=go"
        others = [self.loop(node, options, f"{second}; {third}; {fourth}") for node in (0, 2)]
        returned = self.reboot(self.loop(1, options, second), options, f"{first}; {second}")
        returned.await_text("waiting for that to end")
        others[1].await_text("ready")
        self.touch("go")
        for job in others:
            job.finish()
        returned.process.terminate()
        self.signal_machine(1, signal.SIGTERM)
        returned.finish()
        self.await_end_of_all()
        for job in (*others, returned):
            self.assertNotIn("joined", job.text)

    def test_are_not_suspected_of_a_launcher_that_is_only_early(self):
        # With `run + node`, machine 0 comes with the line that machine 1 has yet to leave.
        script = (f"[ -e early ] && exec {SAVER} say=joined; {SAVER} barrier raise=9@0 barrier; "
                  f"[ $LANDFALL_RESTARTS$LANDFALL_RANK = 11 ] && {await_file('go')}; exit 1")
        for numbers in (((1, 2), (2, 3)), ((1, 2), (1, 3))):
            jobs = [self.loop(node, "--nodes 2 --max-restarts 1 --grace 1m --startup-timeout 20s",
                              f"run -- sh -c '{script}' {first}; touch early; "
                              f"run -- sh -c '{script}' {second}")
                    for node, (first, second) in enumerate(numbers)]
            jobs[0].await_text("no restart is left")
            time.sleep(1)  # If it misses the old run, the test is only easier.
            self.touch("go")
            for job in jobs:
                self.assertIn("joined", self.succeeds(job))
            for name in ("early", "go"):
                (self.folder / name).unlink()


class RebootsBesideSpares(LoopTest):
    def test_join_no_later_member_though_only_the_spare_is_left_of_the_run(self):
        options = self.TRIO + " --startup-timeout 5s"
        first, third = (f"run -- echo joined{member}" for member in (1, 3))
        second = f"run -- {SAVER} save=1 barrier say=ready await_error"
        node, lost, spare = (self.loop(each, options, f"{second}; {third}") for each in range(3))
        lost.await_text("ready")
        time.sleep(1)  # For the spare to see the attempt run.
        # Machine 1 reboots. Machine 0 loses only its launcher, and its loop goes on.
        launchers = self.processes("landfall", machine=0)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            self.signal_machine(1, number)
            for pid in launchers:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
        lost.finish()
        returned = self.loop(1, options, first)
        returned.await_text("waiting for that to end")
        for job in (node, spare):
            self.assertNotEqual(job.finish(), 0, job.text)
        self.signal_machine(1, signal.SIGTERM)
        self.await_end_of_all()
        for job in (node, spare, returned):
            self.assertNotIn("joined", job.text)


class Leftovers(RunTest):
    """Launchers 0 and 1 are killed. Their successors have new sessions, and differ."""

    def start_beside_launcher_2(self, options):
        old = [self.node(node, options, f"{SAVER} barrier say=ready await_error")
               for node in range(3)]
        old[0].await_text("ready")
        time.sleep(1)  # For a spare to see the attempt run.
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in (0, 1):
                self.signal_machine(node, number)
        for job in old[:2]:
            job.finish()
        wait_for(lambda: not self.processes("saving_rank") + self.processes("landfall-engine"),
                 "the end of the attempt")
        jobs = [self.node(node, options + " --startup-timeout 3s", f"echo joined {node}")
                for node in (0, 1)]
        for job in jobs:
            job.await_text("waiting for that to end")
        return old[2], jobs

    def fail_once_it_has_gone(self, options):
        survivor, jobs = self.start_beside_launcher_2(options)
        survivor.process.terminate()
        survivor.finish()
        for job in jobs:
            self.assertNotEqual(job.finish(), 0, job.text)
            self.assertIn("has another command line", job.text.splitlines()[-1])
            self.assertNotIn("joined", job.text)

    def test_launchers_that_met_only_a_spare_do_not_wait_for_ever(self):
        self.fail_once_it_has_gone(self.TRIO)

    def test_launchers_that_suspect_each_other_do_not_wait_for_ever(self):
        self.fail_once_it_has_gone("--nodes 3 --max-restarts 1")


class LateMachines(LoopTest):
    def catch_up(self, late, options, member):
        """`member` runs `$rank` for member `$m`. The punctual machine gives up on the first."""
        gone_on = f"gone_on{len(self.started)}"
        script = f"rank='{GATHER} gather=1 say=member'; for m in 1 2; do "

        def start(node, first_timeout):
            timeout = f"export LANDFALL_STARTUP_TIMEOUT=$((m == 1 ? {first_timeout} : 50))"
            return self.loop(node, "--nodes 2 " + options,
                             f"{script}({timeout}; {member}); touch {gone_on}; done")
        jobs = [start(1 - late, 1)]
        wait_for(lambda: (self.folder / gone_on).exists() and self.processes("landfall-keeper"),
                 "the second member")
        jobs.append(start(late, 50))
        for job in jobs:
            job.finish()
        for job in jobs:
            self.assertEqual(re.findall(r"member\d", job.text), ["member2"], job.text)
        self.assertEqual(self.notes(), [])
        return jobs[1].text

    def test_are_known_by_an_argument_beside_one_of_their_own(self):
        for late in (0, 1):
            text = self.catch_up(late, "", "run -- ${rank}$m say=$MACHINE")
            self.assertIn("has gone on to a later run, with another argument 2", text)

    def test_are_known_to_a_launcher_that_has_replaced_its_shell(self):
        first = self.loop(1, "--nodes 2", f"run --startup-timeout 1s -- {GATHER} say=1; "
                          f"last -- {GATHER} say=2")
        first.await_text("job failed")
        late = self.loop(0, "--nodes 2", f"run -- {GATHER} say=1 || last -- {GATHER} say=2")
        self.assertIn("has gone on to a later run", self.succeeds(late))
        self.succeeds(first)
        self.assertEqual(self.notes(), [])

    def test_are_known_by_their_folder(self):
        self.catch_up(0, "", 'mkdir -p $m; cd $m; run -- sh -c "$rank\\${PWD##*/}"')

    def test_are_known_by_their_input(self):
        self.catch_up(1, "", 'echo > $m; run -- sh -c '
                      '"$rank\\$(basename \\$(readlink /proc/\\$PPID/fd/0))" < $m')

    def test_are_known_by_a_variable_with_restarts(self):
        text = self.catch_up(0, "--max-restarts 1", 'export M=$m; run -- sh -c "$rank\\$M"')
        self.assertIn("another value of M", text)

    def test_may_differ_once_both_have_given_up_the_same_run(self):
        jobs = [self.loop(node, "--nodes 2",
                          f"run --nodes 3 --startup-timeout 1s -- {GATHER} say=0; "
                          f"touch {node}; {await_file(1 - node)}; run -- {GATHER} say={node}")
                for node in (0, 1)]
        for job in jobs:
            self.succeeds(job)


class OwnValues(LoopTest):
    """No two machines have the same line."""

    def members(self, node, options, timeouts, member, between="true"):
        return self.loop(node, "--nodes 2 " + options,
                         f"m=0; for t in {timeouts}; do m=$((m + 1)); "
                         f"export LANDFALL_STARTUP_TIMEOUT=$t; {member}; {between}; done")

    def catch_up(self, late, options, member):
        first = self.members(1 - late, options, "1 50", member)
        first.await_text("job failed")
        jobs = [first, self.members(late, options, "50 50", member)]
        for job in jobs:
            job.finish()
        for job in jobs:
            self.assertEqual(re.findall(r"member-(\d)", job.text), ["2"], job.text)

    def test_an_argument_that_names_run_and_node_tells_a_late_machine(self):
        self.catch_up(1, "", "run -- echo member-$m-00$MACHINE")

    def test_so_does_a_variable_with_restarts(self):
        self.catch_up(0, "--max-restarts 1", "export OUT=member-$m.$MACHINE; run -- printenv OUT")

    def test_so_does_one_in_a_loop_whose_runs_have_their_own_temporary_folders(self):
        self.catch_up(1, "", 'export TMPDIR=$(mktemp -d -p "$PWD"); run -- echo member-$m')

    def test_a_machine_that_has_skipped_a_member_mixes_none(self):
        for number, options in enumerate(("", "--max-restarts 1")):
            jobs = []
            for node in (0, 1):
                jobs.append(self.members(node, options, "1 50",
                                         "run -- echo member-$((m + MACHINE))",
                                         await_file(f"go{number}")))
                jobs[-1].await_text("job failed")
            self.touch(f"go{number}")
            for job in jobs:
                job.finish()
            for job in jobs:
                self.assertNotIn("member-", job.text)
                self.assertIn("may belong to another run", job.text)

    def test_a_start_that_was_interrupted_on_one_machine_mixes_none(self):
        first = self.loop(0, "--nodes 2", f"run -- echo 7; {await_file('go')}; run -- echo 8")
        wait_for(lambda: self.processes("landfall-keeper"), "the first launcher")
        os.kill(self.processes("landfall", machine=0)[0], signal.SIGINT)
        first.await_text("job failed")
        second = self.members(1, "", "1 50", "run -- echo $((m + 7))")
        second.await_text("job failed")
        self.touch("go")
        for job in (first, second):
            job.finish()
        for job in (first, second):
            self.assertIn("may belong to another run", job.text)


class Sweeps(LoopTest):
    def test_over_two_variables_catch_up(self):
        def start(node, options, timeouts):
            return self.loop(node, "--nodes 2 " + options, f"set -- {timeouts}; "
                             "for g in a b; do for w in c d; do export G=$g W=$w; "
                             "run --startup-timeout $1 -- sh -c 'echo member $G$W'; shift; "
                             "done; done")
        for options in ("", "--max-restarts 1"):
            first = start(0, options, "1 1 50 50")
            first.await_text("job failed", 2)
            for job in [first, start(1, options, "50 50 50 50")]:
                self.assertEqual(re.findall(r"member (..)", self.succeeds(job)), ["bc", "bd"])

    def test_stay_in_step_if_a_value_passes_to_another_machine(self):
        rank = f"echo ready; [ $RUN = 1 ] && exec {GATHER} await_file=never; echo member $RUN"
        jobs = [self.loop(node, "--nodes 2", "for r in 1 2; do export RUN=$r; "
                          f"run -- sh -c '{rank}' $((r + {node})); "
                          f"touch {node}; {await_file(1 - node)}; done") for node in (0, 1)]
        for job in jobs:
            job.await_text("ready")
        os.kill(self.processes("landfall", machine=1)[0], signal.SIGKILL)
        wait_for(lambda: self.processes("gather_rank", machine=0), "the first rank")
        os.kill(self.processes("gather_rank", machine=0)[0], signal.SIGKILL)
        self.await_end_of_all()
        for job in jobs:
            self.assertIn("member 2", job.text)

    def test_fail_on_every_machine_if_in_doubt(self):
        for options in ("--nodes 3", "--nodes 3 --max-restarts 1"):
            first = self.loop(1, options, "for m in typo 1; do run --startup-timeout 1s -- "
                              "echo $m; done 2> /dev/null; echo gone on; run -- echo 2")
            first.await_text("gone on")
            for job in [first] + [self.loop(node, options, "run -- echo 1") for node in (0, 2)]:
                self.fails(job, "may belong to another run, with another argument 1")


class LoopsOfRestarts(LoopTest):
    RANK = f"-- sh -c '{SAVER} say=member$M save=1#0 await_error#0'"

    def kill_launcher_of(self, machine):
        for pid in self.processes("landfall", machine=machine):
            os.kill(pid, signal.SIGKILL)

    def test_a_killed_launchers_successor_with_another_variable_does_not_replace_it(self):
        first = self.loop(0, self.PAIR + " --startup-timeout 12s", f"export M=1; run {self.RANK}")
        second = self.loop(1, self.PAIR, f"for m in 1 2; do export M=$m; run {self.RANK}; "
                           f"{await_file('go')}; done")
        second.await_text("saved")
        self.kill_launcher_of(1)
        wait_for(lambda: not self.processes("landfall-keeper", machine=1), "the keeper's end")
        self.touch("go")
        first.finish()
        self.signal_machine(1, signal.SIGKILL)
        self.await_end_of_all()
        self.fails(first, "launcher 1 has gone on to a later run, with another value of M")
        self.assertNotIn("member2", second.text)

    def test_one_that_changes_only_what_was_its_own_does(self):
        jobs = [self.loop(node, self.PAIR, f"export M=1; run {self.RANK} && exit; "
                          f"{await_file('go')}; export MACHINE=new MORE=1; run {self.RANK}")
                for node in (0, 1)]
        jobs[1].await_text("saved")
        self.kill_launcher_of(1)
        wait_for(lambda: not self.processes("landfall-keeper", machine=1), "the keeper's end")
        self.touch("go")
        for job in jobs:
            self.succeeds(job)
        self.assertEqual(self.notes(), [])


class Beginnings(RunTest):
    def test_wait_for_a_paused_spare_which_may_hold_the_job(self):
        def start(node):
            return self.node(node, self.TRIO, f"{SAVER} restore save=1 await_error")
        first, second, spare = map(start, range(3))
        first.await_text("saved")
        self.kill_launcher(first)
        spare.await_text("saved")
        self.kill_launcher(second)
        self.signal_machine(2, signal.SIGSTOP)
        returned = [start(node) for node in (0, 1)]
        time.sleep(PAUSE)
        texts = [job.text for job in returned]
        for node in range(3):
            self.signal_machine(node, signal.SIGKILL)
        self.await_end_of_all()
        self.assertEqual(texts, ["", ""])

    def test_name_a_spare_that_never_joins(self):
        for job in [self.node(node, self.TRIO + " --startup-timeout 4s", "true")
                    for node in (0, 1)]:
            self.fails(job, "spare launcher 2 did not join within 4s")

    def test_show_that_only_node_0_has_no_restarts(self):
        for job in [self.node(0, "--nodes 2", "true"), self.node(1, self.PAIR, "true")]:
            self.fails(job, "disagree", "--max-restarts 2")

    def test_show_both_layouts_on_the_launcher_that_was_called_too(self):
        for job in [self.node(node, f"{self.PAIR} --ranks-per-node {node + 1} --startup-timeout 4s",
                              "true") for node in (0, 1)]:
            self.fails(job, "--ranks-per-node 1", "--ranks-per-node 2")


class Inputs(RunTest):
    TEXT = "1\n" * 600_000

    def source(self, kind, text):
        if kind in ("open pipe", "terminal"):
            ends = os.pipe() if kind == "open pipe" else os.openpty()[::-1]
            for end in ends:
                self.addCleanup(os.close, end)
            return ends[0]
        path = self.folder / f"input{len(self.started)}"
        path.write_text(text)
        if kind == "file":
            return self.enterContext(path.open())
        script = f"head -c 70000; {await_file('lost')}; sleep 1.5; cat" if kind == "slow" else "cat"
        writer = subprocess.Popen(["sh", "-c", script], stdin=self.enterContext(path.open()),
                                  stdout=subprocess.PIPE, cwd=self.folder)
        self.addCleanup(writer.wait)
        return self.enterContext(writer.stdout)

    def move_node_0(self, first, spares, before=""):
        script = (f"{before}cat > got$LANDFALL_RANK && "
                  f"{SAVER} save=1#0 await_error#0 say=finished")
        jobs = [self.node(node, self.TRIO, script, stdin=self.source(*each))
                for node, each in enumerate((first, ("file", ""), spares))]
        jobs[0].await_text("saved")
        time.sleep(0.5)
        self.kill_launcher(jobs[0])
        self.touch("lost")
        return jobs[1:]

    def is_refused(self, first, spares):
        for kind in ("file", "pipe"):
            with self.subTest(kind):
                jobs = self.move_node_0((kind, first), (kind, spares))
                for job in jobs:
                    job.finish()
                for job in jobs:
                    self.fails(job, "standard input", "give every launcher the same")
                    self.assertNotIn("finished", job.text)

    def test_that_goes_on_is_refused(self):
        self.is_refused("one\n", "one\ntwo\n")

    def test_that_differs_at_its_end_is_refused(self):
        self.is_refused(self.TEXT + "1", self.TEXT + "2")

    def test_that_lacks_what_rank_0_has_read_of_a_grown_file_is_refused(self):
        grow = "[ $LANDFALL_MACHINE = 0 ] && echo two >> input0; "
        jobs = self.move_node_0(("file", "one\n"), ("file", "one\n"), grow)
        for job in jobs:
            job.finish()
        for job in jobs:
            self.fails(job, "give every launcher the same")

    def test_that_stays_open_ends_where_it_had_ended(self):
        for kind in ("open pipe", "terminal"):
            with self.subTest(kind):
                for job in self.move_node_0(("file", ""), (kind, "")):
                    self.succeeds(job)

    def test_that_comes_slowly_is_awaited(self):
        for job in self.move_node_0(("pipe", self.TEXT), ("slow", self.TEXT)):
            self.succeeds(job)
        self.assertTrue((self.folder / "got0").read_text() == self.TEXT)


class Shortages(RunTest):
    """Node 0 lacks the memory for a checkpoint, and rank 1 is the first to end."""

    def replaced_after(self, steps):
        script = f"[ $LANDFALL_RESTARTS = 2 ] && exec {SAVER} save=1; {SAVER} save_huge {steps}"
        jobs = [self.node(node, self.TRIO, script) for node in range(3)]
        for job in jobs:
            job.finish()
        self.assertIn("rank 0 needs", jobs[0].text)
        text = "".join(map(self.succeeds, jobs))
        return re.findall(r"restart 2 .* launcher 2 replaces launcher (\d)", text)

    def test_that_were_handled_excuse_no_crash(self):
        self.assertEqual(self.replaced_after("barrier raise=9@1 await_error"), ["1"])

    def test_that_a_checkpoint_has_followed_excuse_no_exit_of_one_rank(self):
        self.assertEqual(self.replaced_after("save=1 barrier exit=3@1 await_error"), ["1"])

    def test_count_if_all_ranks_give_up_after_a_last_checkpoint(self):
        self.assertEqual(self.replaced_after("save=1 sleep=1 exit=3@1 sleep=1 exit=3"), ["0"])

    def test_count_if_all_ranks_crash(self):
        self.assertEqual(self.replaced_after("sleep=1 raise=9@1 sleep=1 raise=9"), ["0"])


class Troubles(RunTest):
    def test_a_machine_whose_ranks_hang_before_they_join_is_replaced(self):
        script = (f"[ $LANDFALL_MACHINE$LANDFALL_RESTARTS = 11 ] && exec sleep 600; "
                  f"{SAVER} restore save=1 raise=9@1#0 barrier")
        jobs = [self.node(node, self.TRIO + " --startup-timeout 5s", script) for node in range(3)]
        for job in jobs:
            self.succeeds(job)
        self.assertRegex(jobs[0].text, "restart 2 .* launcher 2 replaces launcher 1")

    def test_so_is_one_whose_ranks_exit_with_0_before_they_join(self):
        for bad in (0, 1):
            script = f"[ $LANDFALL_MACHINE = {bad} ] || {SAVER} barrier; true"
            jobs = [self.node(node, self.TRIO, script) for node in range(3)]
            for job in jobs:
                job.finish()
            self.assertRegex("".join(map(self.succeeds, jobs)),
                             f"restart 2 .* launcher 2 replaces launcher {bad}")

    def test_so_is_one_that_lacks_the_memory_whoever_gives_up_first(self):
        for way in ("abort=full@1", "raise=6@1", "exit=3@1"):
            script = (f"[ $LANDFALL_RESTARTS = 2 ] && exec {SAVER} save=1; "
                      f"{SAVER} save_huge barrier {way} await_error")
            jobs = [self.node(node, self.TRIO, script) for node in range(3)]
            for job in jobs:
                job.finish()
            self.assertIn("rank 0 needs", jobs[0].text)
            self.assertRegex("".join(map(self.succeeds, jobs)),
                             "restart 2 .* launcher 2 replaces launcher 0")

    def test_but_not_once_a_checkpoint_has_succeeded(self):
        script = (f"[ $LANDFALL_RESTARTS = 2 ] && exec {SAVER} save=1; "
                  f"{SAVER} save_huge save=1 barrier barrier raise=9@1 await_error")
        jobs = [self.node(node, self.TRIO, script) for node in range(3)]
        for job in jobs:
            job.finish()
        self.assertRegex("".join(map(self.succeeds, jobs)),
                         "restart 2 .* launcher 2 replaces launcher 1")

    def test_a_machine_that_stops_between_attempts_is_replaced_after_a_long_silence(self):
        script = (f"{SAVER} save=1 raise=9@1#0 barrier && exit; "
                  f"[ $LANDFALL_RANK = 0 ] && {await_file('go')}; echo failed; exit 1")
        options = self.TRIO + " --silence 12s --startup-timeout 6s --grace 1m"
        first, second, spare = (self.node(node, options, script) for node in range(3))
        second.await_text("failed")
        wait_for(lambda: len(self.processes(machine=1)) == 2, "the end of node 1's processes")
        time.sleep(0.5)  # If it has not yet said that it is idle, the test is only easier.
        self.signal_machine(1, signal.SIGSTOP)
        self.touch("go")
        for job in (first, spare):
            job.finish()
        self.signal_machine(1, signal.SIGKILL)
        self.await_end_of_all()
        self.assertIn("launcher 2 replaces launcher 1", self.succeeds(first))

    def test_a_program_that_is_slow_to_open_costs_no_restart(self):
        program = self.folder / "slow"
        program.write_text(f"#!/bin/sh\nexec {SAVER}\n")
        program.chmod(0o755)
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with program.open() as lease:
            fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            jobs = [self.launch_node(node, self.PAIR, each)
                    for node, each in enumerate((SAVER, program))]
            wait_for(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the opening")
            time.sleep(PAUSE + 2)
        for job in jobs:
            self.assertNotIn("restart", self.succeeds(job))

    def test_a_spares_keeper_leaves_the_group_that_the_kernel_may_hang_up_on(self):
        jobs = [self.node(node, self.TRIO, f"{SAVER} save=1 await_file=go") for node in range(3)]
        jobs[0].await_text("saved")
        keeper, = self.processes("landfall-keeper", machine=2)
        wait_for(lambda: os.getpgid(keeper) == keeper, "a group of its own")
        self.touch("go")
        for job in jobs:
            self.succeeds(job)

    def test_a_spare_that_is_interrupted_between_attempts_leaves_alone(self):
        script = (f"{SAVER} save=1 raise=9@1#0 barrier && exit; echo failed; "
                  f"[ $LANDFALL_RANK = 0 ] && {await_file('go')}; exit 1")
        *members, spare = (self.node(node, self.TRIO + " --grace 1m", script) for node in range(3))
        members[0].await_text("failed")
        time.sleep(0.5)
        spare.process.send_signal(signal.SIGINT)
        self.assertEqual(spare.finish(), 130)
        self.touch("go")
        for job in members:
            self.succeeds(job)

    def test_the_checkpoint_of_a_job_that_is_skipped_may_be_lost(self):
        script = (f"[ $LANDFALL_RESTARTS = 0 ] && {SAVER} save=7; "
                  f"{SAVER} restore say=model await_error#0 await_error#1")

        def start(node):
            return self.node(node, self.TRIO, script)
        first, second, spare = map(start, range(3))
        second.await_text("model")
        self.kill_launcher(second)
        spare.await_text("model")
        returned = start(1)
        time.sleep(1)  # It must see the job run.
        self.kill_launcher(first)
        for job in (spare, returned):
            self.assertIn("restored nothing", self.succeeds(job))

    def test_output_that_nobody_reads_only_delays_the_restart(self):
        script = f"{SAVER} save=1 await_file=go raise=9@1#0 barrier > log$LANDFALL_MACHINE.out"
        reader, writer = os.pipe()
        output = self.enterContext(open(reader, "rb"))
        with open(writer, "wb", buffering=0) as sink:
            first = subprocess.Popen(
                [LANDFALL, "run", *self.PAIR.split(), "--max-restarts", "1", "--node-rank", "0",
                 "--rendezvous", f"127.0.0.1:{self.port}", "--", "sh", "-c", script + " 2>&1"],
                stdin=subprocess.DEVNULL, stderr=sink, cwd=self.folder,
                env={"LANDFALL_TOKEN": "open sesame", "PATH": os.environ["PATH"]})
            self.addCleanup(first.wait)
            self.addCleanup(first.kill)
            sink.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        second = self.node(1, self.PAIR + " --max-restarts 1", script)
        self.touch("go")
        time.sleep(PAUSE + 3)
        self.assertIn(b"restart 1 of 1", output.read())
        self.succeeds(second)


class Allocations(RunTest):
    def test_a_machine_that_lacks_the_memory_for_one_is_replaced(self):
        # Without a descriptor a rank cannot look at the free memory, and counts on none.
        script = (f"[ $LANDFALL_RESTARTS = 2 ] && exec {SAVER} save=1; {SAVER} "
                  "use_up_descriptors@0 allocate=20000000 barrier abort=full@1 await_error")
        jobs = [self.node(node, self.TRIO, script) for node in range(3)]
        for job in jobs:
            job.finish()
        self.assertIn("rank 0 on node 0 has too little free memory", jobs[0].text)
        self.assertRegex("".join(map(self.succeeds, jobs)),
                         "restart 2 .* launcher 2 replaces launcher 0")


if __name__ == "__main__":
    main()
