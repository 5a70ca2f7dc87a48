"""Brinewave on five machines, one of them a spare, with a fault at a random moment."""

import contextlib
import fcntl
import os
import random
import re
import signal
import subprocess
import time

from harness import BIN, LANDFALL, wait_for
from machines import MachinesTest, ip, main_in_a_sandbox

HASHES = {}


class ForecastTest(MachinesTest):
    # The delay makes a run last some seconds on any machine.
    OPTIONS = "--ranks-per-node 2,1,2,1 --max-restarts 5 --heap 1MiB --network delay=2ms"
    STEPS, EVERY = 300, 7

    def model(self):
        return [BIN / "brinewave", "--no-picture", "--grid", "96x192", "--steps", self.STEPS]

    def boot_model(self, machine):
        self.boot(machine, self.OPTIONS, *self.model(), "--checkpoint-every", self.EVERY)

    def start_forecast(self):
        if self.STEPS not in HASHES:
            text = subprocess.check_output([str(word) for word in self.model()], text=True,
                                           stderr=subprocess.STDOUT)
            HASHES[self.STEPS] = re.search(r"Field hash +\w+", text)[0]
        for machine in range(self.NODES + self.SPARES):
            self.boot_model(machine)
        self.await_text("  step ")
        time.sleep(random.uniform(0, 0.1))
        return random.randrange(self.NODES)

    def ends_well(self, *restarts):
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), 0, self.text)
        self.assertEqual(re.findall(r"Field hash +\w+", self.text), [HASHES[self.STEPS]])
        lines = sorted(re.findall(r"landfall: restart .*", self.text))
        self.assertEqual(len(lines), len(restarts), self.text)
        for line, pattern in zip(lines, restarts):
            self.assertRegex(line, f"from step [1-9][0-9]*: .*{pattern}")


class Crashes(ForecastTest):
    def test_a_rank(self):
        victim = self.start_forecast()
        os.kill(self.processes("brinewave", machine=victim)[0], signal.SIGKILL)
        self.ends_well(f"node {victim}[^;]*(; rank.*)?$")

    def test_an_engine(self):
        self.signal_all(self.start_forecast(), signal.SIGKILL, "landfall-engine")
        self.ends_well("engine")

    def kill_part_of_a_launcher(self, name):
        victim = self.start_forecast()
        self.signal_all(victim, signal.SIGKILL, name)
        self.launchers.pop(victim).finish()
        self.ends_well(f"launcher 4 replaces launcher {victim} as node {victim}")

    def test_a_launcher(self):
        self.kill_part_of_a_launcher("landfall")

    def test_a_keeper(self):
        self.kill_part_of_a_launcher("landfall-keeper")

    def test_a_whole_node(self):
        victim = self.start_forecast()
        self.kill(victim)
        self.ends_well(f"launcher 4 replaces launcher {victim}")


class Silences(ForecastTest):
    def test_a_paused_node_wakes_and_is_the_next_spare(self):
        victim = self.start_forecast()
        self.signal_all(victim, signal.SIGSTOP)
        self.await_text("resumed after")
        self.signal_all(victim, signal.SIGCONT)
        self.kill(4)
        self.ends_well(f"launcher 4 replaces launcher {victim}",
                       f"launcher {victim} replaces launcher 4")

    def test_a_node_is_cut_off_and_comes_back(self):
        victim = self.start_forecast()
        self.cut(victim)
        self.await_text("resumed after")
        self.heal(victim)
        self.kill((victim + 1) % self.NODES)
        self.ends_well(f"launcher 4 replaces launcher {victim}", f"launcher {victim} replaces")

    def test_the_rendezvous_host_is_destroyed(self):
        self.start_forecast()
        self.destroy(0)
        self.await_text("resumed after")
        os.kill(self.processes("brinewave", machine=2)[0], signal.SIGKILL)
        self.ends_well("launcher 4 replaces launcher 0", "node 2")


class Overlaps(ForecastTest):
    # Nearly all of the time goes to checkpoints, and a restore lasts long enough to be hit.
    OPTIONS = ForecastTest.OPTIONS + " --network delay=10ms"
    STEPS, EVERY = 20, 1

    def test_a_fault_during_a_checkpoint_and_another_during_the_restore(self):
        victim = self.start_forecast()
        self.kill(victim)
        self.await_text("Brinewave: a", 2)
        time.sleep(random.uniform(0, 0.05))
        self.signal_all((victim + 1) % self.NODES, signal.SIGKILL, "brinewave")
        self.ends_well(f"replaces launcher {victim}", "")


class Losses(ForecastTest):
    SPARES = 2

    def test_of_both_holders_is_an_error(self):
        victim = self.start_forecast()
        holders = sorted([victim, (victim + 1) % self.NODES])
        for machine in holders:
            self.signal_all(machine, signal.SIGSTOP)
        for machine in holders:
            self.kill(machine)
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), 1)
        self.assertEqual(len(re.findall(f"job failed: .* is lost: .* pieces of node {victim}\n",
                                        self.text)), 4, self.text)
        self.assertNotIn("resumed", self.text)
        self.assertEqual(self.text.count("Brinewave: a"), 1)

    def test_of_no_holder_for_good_is_waited_out_and_neither_side_runs(self):
        self.start_forecast()
        self.cut(0, 1, 4)
        wait_for(lambda: not self.processes("brinewave"), "the end of both sides")
        time.sleep(3)
        self.assertEqual(self.processes("brinewave"), [])
        self.heal(0, 1, 4)
        self.ends_well("")

    def test_of_a_node_that_returns_empty(self):
        self.start_forecast()
        for machine in (4, 5, 0):
            self.kill(machine)
        self.boot_model(0)
        self.ends_well("launcher 0 is back as node 0")


class Names(MachinesTest):
    NODES, SPARES = 2, 0
    MODEL = (BIN / "saving_rank", "restore", "save=1", "await_error#0")

    def name_appears_late(self, options):
        self.point_name_at(None)
        for machine in (0, 1):
            self.boot(machine, options, *self.MODEL[:-1])
        self.await_text("waiting for it", 2)
        self.point_name_at(0)
        for launcher in self.launchers.values():
            self.succeeds(launcher)

    def test_may_appear_late(self):
        self.name_appears_late("")

    def test_may_appear_late_for_a_job_that_restarts(self):
        self.name_appears_late("--max-restarts 1")

    def test_that_never_appear_are_named(self):
        self.point_name_at(None)
        for machine in (0, 1):
            self.boot(machine, "--startup-timeout 1s", "true")
        for launcher in self.launchers.values():
            self.assertNotEqual(launcher.finish(), 0)
            self.assertRegex(launcher.text.splitlines()[-1], "first.* within 1s")

    def test_lead_to_node_0_at_its_new_address(self):
        for machine in (0, 1):
            self.boot(machine, "--max-restarts 1", *self.MODEL)
        self.await_text("saved", 2)
        self.kill(0)
        ip(f"-n {self.name(0)} address flush dev wire")
        ip(f"-n {self.name(0)} address add 10.20.30.9/24 dev wire")
        self.point_name_at(8)
        self.boot(0, "--max-restarts 1", *self.MODEL)
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))


class Cuts(MachinesTest):
    NODES, SPARES = 2, 0

    def outlast_a_cut(self, script, seconds, earlier_seconds=0):
        wait = "echo waiting; until [ -e go ]; do sleep 0.05; done"
        for machine in (0, 1):
            self.boot(machine, "--max-restarts 1", "sh", "-c", script.format(wait=wait))
        self.await_text("waiting", 2)
        if earlier_seconds:
            self.cut(1)
            time.sleep(earlier_seconds)
            self.heal(1)
            time.sleep(0.9)
        self.cut(1)
        time.sleep(seconds)
        (self.folder / "go").touch()
        self.heal(1)
        for launcher in self.launchers.values():
            self.assertNotIn("restart", self.succeeds(launcher))

    def test_while_ranks_write_their_results_repeat_nothing(self):
        self.outlast_a_cut(f"{BIN / 'saving_rank'} save=1; {{wait}}", 3.5)

    def test_shorter_than_the_silence_cost_no_restart_before_ranks_join(self):
        self.outlast_a_cut(f"{{wait}}; {BIN / 'saving_rank'}", 2.2)

    def test_count_apart_though_tcp_sends_nothing_between_them(self):
        self.outlast_a_cut(f"{{wait}}; {BIN / 'saving_rank'}", 2.7, earlier_seconds=1.9)


class Interrupts(MachinesTest):
    def test_after_a_cut_do_not_wait_for_the_lost_machine(self):
        ranks = "trap 'exit 0' INT; echo ready; while :; do sleep 0.05; done"
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1 --startup-timeout 1h", "sh", "-c", ranks)
        self.await_text("ready", self.NODES)
        self.cut(1)
        for launcher in self.launchers.values():
            launcher.process.send_signal(signal.SIGINT)
        for launcher in self.launchers.values():
            launcher.finish()
        self.assertEqual(self.launchers[0].finish(), 130, self.text)


class Firewalls(MachinesTest):
    NODES, SPARES = 3, 1
    REJECT = "meta l4proto tcp reject with tcp reset; reject"

    def boot_all(self, machines, *steps):
        for machine in machines:
            self.boot(machine, "--max-restarts 1 --startup-timeout 30s", BIN / "saving_rank",
                      *steps)

    def end_without_a_restart(self):
        (self.folder / "go").touch()
        for launcher in self.launchers.values():
            self.assertNotIn("restart", self.succeeds(launcher))

    def test_that_reject_for_a_moment_cost_no_restart(self):
        self.boot_all(range(4), "save=1", "await_file=go", "barrier")
        self.await_text("saved", 3)
        with self.firewall([0, 2], 1, self.REJECT):
            time.sleep(1)
        self.end_without_a_restart()

    def test_that_reject_for_long_are_waited_out(self):
        self.boot_all(range(4), "restore", "save=1#0", "await_error#0")
        self.await_text("saved", 3)
        self.kill(3)
        with self.firewall([0, 2], 1, self.REJECT):
            wait_for(lambda: not self.processes("saving_rank"), "the end of both sides")
            time.sleep(5)
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))

    def test_that_drop_for_a_moment_as_an_attempt_is_agreed_cost_no_restart(self):
        self.boot_all(range(3), "save=1")
        time.sleep(1.5)
        with self.firewall([2], 1, "drop"):
            self.boot_all([3], "save=1")
            time.sleep(1.9)
        self.end_without_a_restart()


class CutSpares(MachinesTest):
    NODES, SPARES = 2, 1

    def miss_the_end(self, *steps):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --silence 10s", BIN / "saving_rank", *steps)
        self.await_text("saved", 2)
        time.sleep(0.5)
        self.cut(2)
        (self.folder / "go").touch()
        wait_for(lambda: not self.processes("saving_rank"), "the ranks' end")
        time.sleep(3)
        self.assertIsNone(self.launchers[0].process.poll())
        self.heal(2)
        return self.launchers.values()

    def test_learn_of_the_end_that_they_missed(self):
        for launcher in self.miss_the_end("save=1", "await_file=go"):
            self.succeeds(launcher)

    def test_learn_of_an_unknown_outcome_before_they_find_a_launcher_gone(self):
        script = f"{BIN / 'saving_rank'} save=1; echo writing; [ $LANDFALL_RANK = 0 ] || sleep 100"
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --silence 10s --startup-timeout 20s",
                      "sh", "-c", script)
        self.await_text("writing", 2)
        time.sleep(1)
        self.signal_all(2, signal.SIGSTOP)
        self.kill(1)
        self.assertEqual(self.launchers[0].finish(), 1)
        self.signal_all(2, signal.SIGCONT)
        self.assertEqual(self.launchers[2].finish(), 1)
        self.assertRegex(self.launchers[2].text, "outcome is unknown.*ranks here have finished")

    def test_learn_of_the_failure_that_they_missed(self):
        for launcher in self.miss_the_end("save=1#1", "await_file=go#1", "raise=9@1", "barrier"):
            self.fails(launcher, "no restart is left")


class LastNodes(MachinesTest):
    NODES, SPARES = 2, 1

    def test_that_were_interrupted_go_on_with_a_spare_that_was_absent(self):
        line = ("--max-restarts 1 --startup-timeout 15s", "sh", "-c",
                f"[ -e again ] && exec echo anew; {BIN / 'saving_rank'} save=1 await_error")
        for machine in range(3):
            self.boot(machine, *line)
        self.await_text("saved", 2)
        time.sleep(1)  # The spare must have seen the job run.
        self.cut(2)
        self.kill(1)
        time.sleep(7)  # Both are silent by then.
        self.launchers[0].process.send_signal(signal.SIGINT)
        self.launchers[0].finish()
        (self.folder / "again").touch()
        for machine in (0, 1):
            self.boot(machine, line[0] + " --run-id next", *line[1:])
        self.heal(2)
        spare = self.launchers[2]
        spare.finish()
        self.boot(2, line[0] + " --run-id next", *line[1:])
        for launcher in self.launchers.values():
            launcher.finish()
        self.assertRegex(spare.text, "outcome is unknown.*is in run next")
        self.assertEqual(self.text.count("anew\n"), 2, self.text)


class Inputs(MachinesTest):
    NODES, SPARES = 2, 1

    def test_are_compared_though_the_launchers_last_words_were_lost(self):
        script = (f"{BIN / 'saving_rank'} say=joined await_file=read#0 save=1#0 "
                  "await_error#0 say=finished & "
                  "[ $LANDFALL_RANK = 0 ] && read line && touch read; wait $!")
        for machine in range(3):
            self.boot(machine, "--max-restarts 1 --silence 5s", "sh", "-c", script,
                      stdin=subprocess.PIPE)
            self.addCleanup(self.launchers[machine].process.stdin.close)
        self.await_text("joined", 2)
        ip(f"-n {self.name(0)} rule add ipproto tcp blackhole")
        for machine, line in ((0, b"one\n"), (2, b"two\n")):
            os.write(self.launchers[machine].process.stdin.fileno(), line)
        self.await_text("saved", 2)
        self.destroy(0)
        for launcher in self.launchers.values():
            launcher.finish()
        for launcher in self.launchers.values():
            self.fails(launcher, "give every launcher the same")
        self.assertNotIn("finished", self.text)


class Moves(MachinesTest):
    NODES, SPARES = 4, 0

    def test_of_a_launcher_whose_old_self_is_only_paused_are_followed(self):
        line = ("--max-restarts 1 --startup-timeout 30s", BIN / "saving_rank", "restore",
                "save=1#0", "await_error#0")
        for machine in range(4):
            self.boot(machine, *line)
        self.await_text("saved", 4)
        paused = self.signal_all(1, signal.SIGSTOP)
        old = self.launchers[1]
        self.boot(1, *line, place=2)
        for launcher in self.launchers.values():
            launcher.finish()
        for pid in paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        old.finish()
        self.await_end_of_all()
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))

    def test_of_two_launchers_at_once_lead_both_to_the_survivors(self):
        def boot(machine):
            self.boot(machine, "--max-restarts 1 --startup-timeout 30s", BIN / "saving_rank",
                      "restore", "save=1#0", "await_error#0")
        for machine in range(4):
            boot(machine)
        self.await_text("saved", 4)
        # The survivors learn of the move only after the two have met.
        self.point_name_at(8)
        for machine in (1, 3):
            self.signal_all(machine, signal.SIGSTOP)
        for machine in (0, 2):
            self.kill(machine)
            ip(f"-n {self.name(machine)} address flush dev wire")
            ip(f"-n {self.name(machine)} address add 10.20.30.{machine + 9}/24 dev wire")
        for machine in (0, 2):
            boot(machine)
        time.sleep(1)
        for machine in (1, 3):
            self.signal_all(machine, signal.SIGCONT)
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))


class MovesWithoutHost(MachinesTest):
    NODES, SPARES, IDLE = 4, 0, 2

    def test_need_launcher_0_to_be_started_again_where_the_name_points(self):
        line = ("--max-restarts 1 --startup-timeout 30s", BIN / "saving_rank", "restore",
                "save=1#0", "await_error#0")
        for machine in range(4):
            self.boot(machine, *line)
        self.await_text("saved", 4)
        self.destroy(0)
        self.destroy(2)
        self.boot(2, *line, place=4)
        wait_for(lambda: not self.processes("saving_rank"), "the attempt's end")
        self.point_name_at(5)
        self.boot(0, *line, place=5)
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))


class PausedHosts(MachinesTest):
    NODES, SPARES = 3, 0
    LINE = ("--max-restarts 1 --startup-timeout 15s", BIN / "saving_rank", "restore", "save=1#0",
            "await_error#0", "await_file=go", "barrier")

    def test_are_replaced_where_the_name_points_and_kept_out_when_they_wake(self):
        for machine in range(3):
            self.boot(machine, *self.LINE)
        self.await_text("saved", 3)
        paused = self.signal_all(0, signal.SIGSTOP)
        old = self.launchers[0]
        self.point_name_at(2)
        self.boot(0, *self.LINE, place=2)
        wait_for(lambda: self.text.count("restored 1") == 3 or "job failed" in self.text, "a start")
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        time.sleep(2)
        (self.folder / "go").touch()
        for launcher in self.launchers.values():
            launcher.finish()
        old.process.terminate()
        old.finish()
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))
        self.assertNotIn("restored 1", old.text)


class Sleepers(MachinesTest):
    """Launcher 0 is paused and succeeded, and wakes when its run is long over."""

    NODES, SPARES = 2, 0

    def boot_run(self, machine, count, *steps, **keywords):
        self.boot(machine, f"--max-restarts 2 --startup-timeout 8s --run-id sleep.{count}",
                  BIN / "saving_rank", "restore", *steps, **keywords)

    def wake_beside_a_later_run(self, *cut_off):
        steps = ("save=1", "await_error#0")
        for machine in (0, 1):
            self.boot_run(machine, 1, *steps)
        self.await_text("saved", 2)
        self.signal_all(0, signal.SIGSTOP)
        old = self.launchers[0]
        self.cut(*cut_off)
        self.point_name_at(1)
        self.boot_run(0, 1, *steps, place=1)
        for launcher in self.launchers.values():
            self.succeeds(launcher)
        self.boot_run(1, 2, "say=anew")
        self.heal(*cut_off)
        self.signal_all(0, signal.SIGCONT)
        old.finish()
        self.assertNotRegex(old.text, "restored 1|anew")
        self.boot_run(0, 2, "say=anew", place=1)
        for launcher in self.launchers.values():
            self.assertIn("restored nothing", self.succeeds(launcher))
        return old

    def test_join_no_later_run_and_do_not_fail_it(self):
        self.fails(self.wake_beside_a_later_run(0), "launcher 1 has gone on to run sleep.2")

    def test_read_of_their_own_runs_success_if_their_machine_heard_it(self):
        self.succeeds(self.wake_beside_a_later_run())


class MuteNameServers(MachinesTest):
    NODES, SPARES = 2, 1

    def test_hold_up_no_exit(self):
        for machine in range(3):
            self.boot(machine, "--max-restarts 1", BIN / "saving_rank", "save=1", "await_error#0",
                      "sleep=1")
        self.await_text("saved", 2)
        # A lease holds up every look-up for 45 s.
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open("/etc/hosts") as lease:
            fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            self.signal_all(0, signal.SIGSTOP)
            wait_for(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "a look-up")
            for machine in (1, 2):
                self.launchers[machine].process.wait(30)
        self.kill(0)
        for launcher in self.launchers.values():
            self.succeeds(launcher)


class CutLoops(MachinesTest):
    NODES, SPARES = 2, 0

    def test_stay_in_step_if_one_machine_misses_the_failure(self):
        rank = ('[ $LANDFALL_RANK = 0 -a -e again -o -e go -a $LANDFALL_RESTARTS = 0 ] && '
                'exec echo joined $RUN; [ $LANDFALL_RESTARTS = 0 ] && exit 1; '
                f'{BIN / "saving_rank"} barrier say=ready await_file=go@1 await_error')
        (self.folder / "rank").write_text(rank)
        for machine in (0, 1):
            run = (f"{LANDFALL} run --nodes 2 --max-restarts 1 --startup-timeout 15s --grace 1m "
                   f"--node-rank {machine} --rendezvous first:{self.port} --run-id loop.$RUN "
                   "-- sh rank")
            self.launchers[machine] = self.start(
                "ip", "netns", "exec", self.name(machine), "sh", "-c",
                f"for RUN in 1 2; do export RUN; {run} $((RUN + {machine})); touch again; done",
                env={"LANDFALL_TOKEN": "open sesame"})
        self.await_text("ready", 2)
        self.cut(1)
        self.await_text("no restart is left")
        self.heal(1)
        time.sleep(2)  # If it misses the old run, the test is only easier.
        (self.folder / "go").touch()
        for launcher in self.launchers.values():
            launcher.finish()
        self.assertEqual(self.text.count("joined 2"), 2, self.text)


if __name__ == "__main__":
    main_in_a_sandbox()
