"""How the launchers of one run begin and end it, and keep it apart from a next with the same id."""

import contextlib
import fcntl
import os
import re
import signal
import subprocess
import time

from harness import BIN, JITTER, LANDFALL, LAUNCHERS_BY_HAND, LaunchTest, main, wait_for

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


class EarlySuccessors(RunTest):
    """Machine 1 begins the next run while a survivor on machine 0 still saves its work."""

    def run_node(self, node, options, token, *steps):
        return self.launch_node(node, "--nodes 2 " + options, SAVER, *steps, token=token)

    def follow(self, options, next_options, next_token, is_killed=False):
        go = f"go{len(self.started)}"
        fault = "sleep=600@1" if is_killed else "raise=9@1"
        steps = ("barrier", "say=ready", fault, f"await_file={go}#1" if options else
                 f"await_file={go}", "barrier")
        old = [self.run_node(node, options, "secret one", *steps) for node in (0, 1)]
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
        self.follow("", "", "secret two")

    def test_wait_with_another_token_for_a_run_with_restarts(self):
        self.follow("--max-restarts 1", "", "secret two")

    def test_wait_with_another_layout_for_a_run_with_restarts(self):
        self.follow("--max-restarts 1", "--ranks-per-node 2", "secret one")

    def test_wait_with_another_id_in_place_of_a_killed_launcher(self):
        self.follow("", "--run-id next", "secret one", is_killed=True)


class LostRuns(RunTest):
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
        line = (f"{LANDFALL} run {options} --node-rank $1 --rendezvous 127.0.0.1:{self.port} -- "
                f"sh -c '{script}'")
        early = [self.start("sh", "-c", f"{line} || {line}", "sh", node,
                            env={"LANDFALL_TOKEN": "open sesame"}) for node in (1, 2)]
        time.sleep(1)  # If they miss the old run, they are only new launchers.
        self.touch("go")
        self.fails(survivor, "the checkpoint of step 1 is lost")
        for job in (self.node(0, options, script), *early):
            self.assertIn("restored nothing", self.succeeds(job))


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
        script = (f"[ $LANDFALL_RESTARTS = 0 ] && LANDFALL_JOB=first {SAVER} save=7; "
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
                env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_RUN_ID": "test",
                     "LANDFALL_JOB": self.job_name, "PATH": os.environ["PATH"],
                     **LAUNCHERS_BY_HAND, **JITTER})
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
