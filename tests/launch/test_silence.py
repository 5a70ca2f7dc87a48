"""Silences that no single watcher sees whole: of one thread, or across PID namespaces."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import BIN, LANDFALL, STEPPER, LaunchTest, main, status_of, wait_for

ERROR_DEADLINE = 5
CHECKPOINT = 1  # What the stepper takes after its error.
PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 0x4206, 0x4207, 0x40000000


class SilenceTest(LaunchTest):
    def expect_errors(self, job, ranks):
        began = time.monotonic()
        wait_for(lambda: job.text.count("checkpoint written") == ranks, "errors")
        self.assertLess(time.monotonic() - began, ERROR_DEADLINE + CHECKPOINT, job.text)


class StuckLane(SilenceTest):
    def test_every_rank_has_its_error(self):
        job = self.launch("--nodes 2 --ranks-per-node 2", STEPPER)
        job.await_text("stepping", 4)
        [engine] = self.processes("landfall-engine", rank=2)
        [lane] = [int(task.name) for task in Path(f"/proc/{engine}/task").iterdir()
                  if (task / "comm").read_text() == "lane-0\n"]
        ptrace = ctypes.CDLL(None).ptrace
        if ptrace(PTRACE_SEIZE, lane, 0, 0) != 0:
            self.cannot_run("this user may not trace the engine")
        self.assertEqual(ptrace(PTRACE_INTERRUPT, lane, 0, 0), 0)
        # A traced thread that nobody reaps also stands for one that SIGKILL cannot end at once.
        self.expect_errors(job, 4)

        def is_reaped():
            return not os.WIFSTOPPED(os.waitpid(lane, WAIT_FOR_THREADS)[1])
        wait_for(is_reaped, "the lane's end")
        self.fails(job, "lane 0", "node 1", "stuck")


class DeadEngine(SilenceTest):
    def test_nobody_waits_out_the_silence_limit(self):
        job = self.launch("--nodes 5 --ranks-per-node 2 --silence 600s", STEPPER)
        job.await_text("stepping", 10)
        [engine] = self.processes("landfall-engine", rank=6)
        os.kill(engine, signal.SIGKILL)
        self.expect_errors(job, 10)
        self.fails(job, "engine of node 3")


class Containers(SilenceTest):
    def test_a_rank_ends_a_paused_engine_in_another_pid_namespace(self):
        sandbox = ["unshare", "--map-root-user"]
        container = ["unshare", "--pid", "--fork"]
        if subprocess.run([*sandbox, *container, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make PID namespaces")
        job = self.start(*sandbox, LANDFALL, "run", "--ranks-per-node", 2, "--grace", "2s", "--",
                         *container, STEPPER)
        job.await_text("stepping", 2)
        for pid in self.processes("landfall-engine") + self.processes("stepping_rank", rank=0):
            os.kill(pid, signal.SIGSTOP)
        self.expect_errors(job, 1)
        self.assertEqual(self.processes("landfall-engine"), [])
        self.fails(job, "engine of node 0")


class Suspension(LaunchTest):
    def signal_job(self, programs, number):
        for pid in [pid for program in programs for pid in self.processes(program)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def test_a_job_that_is_suspended_as_a_whole_resumes(self):
        self.resumes("landfall-engine", "stepping_rank")

    def test_a_scheduler_need_not_know_of_the_engines(self):
        self.resumes("stepping_rank")

    def resumes(self, *programs):
        job = self.launch("--nodes 7", STEPPER)
        job.await_text("stepping", 7)
        self.signal_job(programs, signal.SIGSTOP)
        time.sleep(8)
        self.signal_job(programs, signal.SIGCONT)
        time.sleep(ERROR_DEADLINE + CHECKPOINT)
        self.assertNotIn("checkpoint written", job.text)
        os.kill(self.processes("stepping_rank", rank=3)[0], signal.SIGKILL)
        self.fails(job, "rank 3")


class EngineStart(LaunchTest):
    ENGINES_PATIENCE = 10

    def stopping(self, *moments):
        """A command whose rank r stops at moments[r], if that is one."""
        script = (f'set -- {" ".join(moments)}; shift "${{LANDFALL_RANK:-0}}"; '
                  'STOP_AT_THE_ENGINE=$1 exec "$0" 1')
        return ("env", f"LD_PRELOAD={BIN.parent / 'lib' / 'libstops_at_the_engine.so'}",
                "sh", "-c", script, STEPPER)

    def await_stopped(self, count):
        def stopped():
            return [pid for pid in self.processes("stepping_rank")
                    if status_of(pid, "State") == "T"]
        wait_for(lambda: len(stopped()) == count, "the ranks to stop")
        return stopped()

    def test_ranks_that_are_suspended_without_their_engines_resume(self):
        job = self.launch("--nodes 2 --ranks-per-node 2",
                          *self.stopping("before", "before", "after", "after"))
        ranks = self.await_stopped(4)
        time.sleep(self.ENGINES_PATIENCE + 2)
        for pid in ranks:
            os.kill(pid, signal.SIGCONT)
        self.assertEqual(self.succeeds(job).count("done: "), 4)

    def test_a_rank_that_stays_away_from_running_neighbours_is_named(self):
        job = self.launch("--ranks-per-node 2", *self.stopping("never", "before"))
        [rank] = self.await_stopped(1)
        # The engine forks first, and one look at /proc can miss both of its processes.
        [keeper] = self.processes("landfall-keeper")
        wait_for(lambda: any(status_of(pid, "PPid") == str(keeper)
                             for pid in self.processes("landfall-engine")), "the engine")
        wait_for(lambda: not self.processes("landfall-engine"), "the engine to give up")
        os.kill(rank, signal.SIGCONT)
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("rank 1 never reached the engine", job.text)

    def test_an_engine_does_not_outlive_a_rank_that_never_came(self):
        job = self.start(*self.stopping("before"), env={"LANDFALL_STARTUP_TIMEOUT": "1s"})
        self.await_stopped(1)
        job.process.kill()
        self.await_end_of_all()


class EngineEnd(LaunchTest):
    def test_an_engine_sends_the_floods_that_its_profile_still_delays(self):
        preload = f"LD_PRELOAD={BIN.parent / 'lib' / 'libtimed_alarms.so'}"
        job = self.launch("--nodes 3 --network delay=1s --offload off --silence 10s", "env",
                          preload, STEPPER)
        job.await_text("stepping", 3)
        os.kill(self.processes("stepping_rank", rank=2)[0], signal.SIGKILL)
        self.fails(job, "rank 2")
        waits = [int(line) for line in (self.folder / "alarms").read_text().split()]
        self.assertGreater(max(waits), 990_000)
        self.assertLess(min(waits), 990_000)


class Startup(LaunchTest):
    def test_an_engine_that_cannot_start_is_named_on_every_rank(self):
        # Enough address space for one heap, but not for the engine, which maps four.
        cramp = 'if [ "$LANDFALL_RANK" = 4 ]; then ulimit -v 600000; fi; exec "$0" 1'
        job = self.launch("--nodes 2 --ranks-per-node 4 --heap 200MiB", "sh", "-c", cramp, STEPPER)
        self.fails(job, "node 1")
        self.assertGreaterEqual(job.text.count("rank 4 on node 1: "), 8, job.text)
        self.assertNotIn("firewall", job.text)

    def test_a_firewall_is_named_however_long_the_silence_limit_is(self):
        sandbox = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        script = ("ip link set lo up; ip rule add pref 1 ipproto udp blackhole; "
                  'ip rule add pref 2 lookup local; ip rule delete pref 0; exec "$@"')
        job = self.start(*sandbox, "sh", "-ec", script, "sh", LANDFALL, "run", "--nodes", 2,
                         "--silence", "6s", "--startup-timeout", "6s", STEPPER, 1)
        self.fails(job, "firewall")


if __name__ == "__main__":
    main()
