"""--min-nodes: a job goes on with the machines that are left, and grows again.

CAMPAIGN_SEEDS=FIRST-LAST chooses the campaign's seeds."""

import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import BIN, LANDFALL, NOTE_FOLDERS, STOPPED, LaunchTest, wait_for
from machines import MachinesTest, main_in_a_sandbox
from test_hosts import HostsTest

GRID = BIN / "grid_rank"


class SizeTest(MachinesTest):
    NODES, SPARES, LEAST = 5, 0, 3
    FOLDER = ""

    def boot_model(self, machine, program=GRID):
        self.boot(machine, f"--ranks-per-node 2 --min-nodes {self.LEAST} --max-restarts 3 "
                  f"--heap 1MiB {self.FOLDER}", program, "cut=3", "forecast")

    def begin(self):
        for machine in range(self.NODES + self.SPARES):
            self.boot_model(machine)
        self.await_text(f"runs on {self.NODES} nodes")

    def then_runs_on(self, nodes, change):
        line = f"runs on {nodes} nodes"
        before = self.text.count(line)
        change()
        self.await_text(line, before + 1)

    def ends_well(self):
        (self.folder / "end").touch()
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), 0, self.text)
        self.assertNotIn("WRONG", self.text)
        self.assertEqual(self.text.count("restored nothing"), 2 * self.NODES, self.text)
        last, = re.findall(r"ends at (\d+)", self.text)
        self.assertEqual((self.folder / "series").read_text().split(),
                         [str(step) for step in range(1, int(last) + 1)])


class Losses(SizeTest):
    def test_it_shrinks_twice_and_grows_again(self):
        self.begin()
        self.then_runs_on(4, lambda: self.kill(0))
        self.then_runs_on(3, lambda: self.kill(3))
        self.then_runs_on(4, lambda: self.boot_model(3))
        self.then_runs_on(5, lambda: self.boot_model(0))
        self.ends_well()
        self.assertRegex(self.text, r"restart 1 of 3 from step \d+: .*; the job goes on with 4 of "
                         "5 nodes, without launcher 0\n")
        self.assertRegex(self.text, "which uses no restart: machines have returned; the job grows "
                         "to 5 of 5 nodes, with launcher 0\n")
        self.assertNotIn("restart 3", self.text)

    def test_it_does_not_go_below_its_least(self):
        self.LEAST, self.FOLDER = 4, "--startup-timeout 8s"
        self.begin()
        self.then_runs_on(4, lambda: self.kill(1))
        self.kill(2)
        for launcher in self.launchers.values():
            self.fails(launcher, "fewer than 4 nodes are left (--min-nodes)")


class Cuts(SizeTest):
    def test_only_the_larger_side_goes_on_and_takes_the_other_back(self):
        self.begin()
        self.then_runs_on(3, lambda: self.cut(0, 1))
        self.then_runs_on(5, lambda: self.heal(0, 1))
        self.ends_well()
        self.assertNotIn("runs on 2", self.text)


class DeadLinks(SizeTest):
    NODES, LEAST = 4, 3

    def test_keep_it_small_only_while_they_last(self):
        self.begin()
        with self.firewall([2], 1, "meta l4proto udp drop"):
            self.await_text("runs on 3 nodes")
            time.sleep(3)  # For a growth that would come too soon.
        self.await_text("runs on 4 nodes", 2)
        self.ends_well()


class Brinewave(SizeTest):
    NODES, LEAST = 4, 3

    def test_ends_with_the_undisturbed_field(self):
        model = [BIN / "brinewave", "--no-picture", "--grid", "50x70", "--steps", 500]
        alone = re.search(r"Field hash +\w+", self.succeeds(self.launch("", *model)))[0]

        def boot(machine):
            # The delay makes a run last some seconds on any machine.
            self.boot(machine, "--ranks-per-node 2 --min-nodes 3 --max-restarts 1 --heap 1MiB "
                      "--network delay=5ms", *model, "--checkpoint-every", 7)

        for machine in range(self.NODES):
            boot(machine)
        self.launchers[0].await_text("  step ")
        self.kill(1)
        self.await_text("on 6 ranks")
        boot(1)
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), 0, self.text)
        self.assertIn("the job grows to 4 of 4 nodes", self.text)
        self.assertEqual(re.findall(r"Field hash +\w+", self.text), [alone, alone])


class Shutdowns(SizeTest):
    def test_both_holders_of_a_piece_leave_it_to_heirs(self):
        def shut_down():
            for machine in (1, 3):
                self.launchers[machine].process.send_signal(signal.SIGTERM)
            for machine in (1, 3):
                self.launchers.pop(machine).finish()

        self.begin()
        self.then_runs_on(3, shut_down)
        self.ends_well()


class Spares(SizeTest):
    NODES, SPARES = 4, 1

    def test_come_first(self):
        self.begin()
        self.then_runs_on(4, lambda: self.kill(1))
        self.then_runs_on(3, lambda: self.kill(2))
        self.ends_well()

    def test_that_a_growth_has_not_needed_stay_spares(self):
        self.begin()
        self.then_runs_on(4, lambda: self.kill(1))
        self.then_runs_on(3, lambda: self.kill(2))
        self.then_runs_on(4, lambda: [self.boot_model(machine) for machine in (1, 2)])
        self.then_runs_on(4, lambda: self.kill(3))
        self.ends_well()

    def test_a_machine_that_returns_broken_costs_no_restart(self):
        self.begin()
        self.then_runs_on(4, lambda: self.kill(1))
        self.then_runs_on(3, lambda: self.kill(2))
        self.then_runs_on(3, lambda: self.boot_model(2, "false"))
        self.ends_well()
        self.assertEqual(self.text.count("the job grows"), 1, self.text)
        self.assertNotIn("restart 3", self.text)


class TooFew(SizeTest):
    NODES, LEAST = 4, 3

    def test_to_restore_on_make_the_job_wait_for_its_machines(self):
        def boot(machine):
            self.boot(machine, "--min-nodes 3 --max-restarts 2 --heap 1MiB", "sh", "-c",
                      f"[ $LANDFALL_SIZE = 4 ] || flaw=flaw=name; exec {GRID} $flaw forecast")

        for machine in range(self.NODES):
            boot(machine)
        self.await_text("runs on 4 nodes")
        self.kill(3)
        self.await_text("the job could not restore on 3 nodes")
        self.then_runs_on(4, lambda: boot(3))
        (self.folder / "end").touch()
        for launcher in self.launchers.values():
            self.succeeds(launcher)
        self.assertEqual(self.text.count("restored nothing"), 4, self.text)


class Stops(SizeTest):
    NODES, LEAST = 3, 2

    def test_reach_a_job_through_a_launcher_that_has_only_returned(self):
        def boot(machine):
            self.boot(machine, "--min-nodes 2 --max-restarts 1 --heap 1MiB", GRID, "restore",
                      "save=1", "run")

        for machine in range(self.NODES):
            boot(machine)
        self.await_text("running", 3)
        self.kill(2)
        self.await_text("running", 5)
        boot(2)
        wait_for(lambda: self.processes("landfall-keeper", machine=2), "the launcher")
        self.launchers[2].process.send_signal(signal.SIGUSR1)
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), STOPPED, self.text)


class PowerFailures(SizeTest):
    NODES, LEAST = 3, 2
    FOLDER = "--checkpoint-dir saved"

    def test_need_only_the_machines_that_were_left(self):
        self.begin()
        self.then_runs_on(2, lambda: self.kill(2))
        listing = [LANDFALL, "checkpoints", self.folder / "saved"]
        wait_for(lambda: b"whole" in subprocess.run(listing, capture_output=True).stdout,
                 "a checkpoint on disk")
        for machine in (0, 1):
            self.signal_all(machine, signal.SIGSTOP)
        for machine in (0, 1):
            self.kill(machine)
        self.then_runs_on(2, lambda: [self.boot_model(machine) for machine in (0, 1)])
        self.then_runs_on(3, lambda: self.boot_model(2))
        self.ends_well()


class Ensembles(LaunchTest):
    def test_of_the_manual_skip_what_has_finished_on_more_nodes(self):
        manual = (Path(__file__).parents[2] / "docs/checkpoints.md").read_text()
        script, = (each for each in re.findall("```sh\n(.*?)```", manual, re.S) if "done." in each)
        (self.folder / "model").write_text(f"#!/bin/sh\nexec {GRID} save=$1")
        (self.folder / "model").chmod(0o755)
        path = {"PATH": f"{BIN}:{os.environ['PATH']}"}
        for nodes, saves in ((3, 9), (2, 0)):
            job = self.launch(f"--nodes {nodes}", "sh", "-c", script, env=path)
            self.assertEqual(self.succeeds(job).count("saved"), saves, job.text)


class Returns(SizeTest):
    NODES, LEAST = 3, 2
    FOLDER = "--predecessor-is-dead"

    def test_of_leavers_without_their_votes_need_only_their_heir(self):
        self.begin()
        for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
            for machine in (1, 2):
                self.signal_all(machine, number, "landfall-keeper")
        for machine in (1, 2):
            self.launchers.pop(machine).finish()
            for folder in NOTE_FOLDERS:
                for note in self.notes(self.PORT, folder, machine):
                    note.unlink()
        self.then_runs_on(3, lambda: [self.boot_model(machine) for machine in (1, 2)])
        self.ends_well()


class Hosts(SizeTest, HostsTest):
    NODES = 4

    def test_one_command_loses_its_first_host_and_the_next_shift_is_whole(self):
        def shift(steps):
            return self.on_hosts("--hosts a,b,c,d --ranks-per-node 2 --min-nodes 3 "
                                 "--max-restarts 1 --checkpoint-dir saved", GRID, *steps.split())

        job = shift("cut=3 forecast unfinished")
        job.await_text("runs on 4 nodes")
        self.kill_host("a")
        job.await_text("runs on 3 nodes")
        (self.folder / "end").touch()
        last = re.search(r"ends at (\d+)", self.succeeds(job))[1]
        self.assertEqual(self.succeeds(shift("restore")).count(f"restored {last} whole"), 8)


class Refusals(SizeTest):
    def test_of_options(self):
        for options, reason in (
                ("--min-nodes 3", "--min-nodes needs --max-restarts"),
                ("--max-restarts 1 --min-nodes 5", "--nodes is only 4"),
                ("--max-restarts 1 --min-nodes 2", "must be at least 3: over half of the 4 nodes,"),
                ("--max-restarts 1 --min-nodes 3 --spare-nodes 2", "must be at least 4")):
            self.fails(self.launch(f"--nodes 4 {options}", "true"), reason, status=2)

    def test_the_first_checkpoint_says_what_the_job_lacks(self):
        for steps, reason in (("flaw=own", "rank 0 passes array 2 of 6 without a name"),
                              ("open=own@2", "rank 2 has output files of its own")):
            job = self.launch("--nodes 3 --min-nodes 2 --max-restarts 3", GRID, steps, "forecast")
            self.fails(job, "no restart can cure", reason, "leave out --min-nodes")
            self.assertNotIn("landfall: restart", job.text)


class Campaign(SizeTest):
    """Faults strike a job of any size, and a machine returns whenever too few would be left."""
    NODES, SPARES, LEAST = 7, 0, 4
    FOLDER = "--checkpoint-dir saved"

    def strike(self, fault, machine):
        """Returns how the machine comes back."""
        if fault == "cut":
            self.cut(machine)
            return lambda: self.heal(machine)
        if fault == "pause":
            self.signal_all(machine, signal.SIGSTOP)
            return lambda: self.signal_all(machine, signal.SIGCONT)
        if fault == "shutdown":
            self.launchers[machine].process.send_signal(signal.SIGTERM)
            self.launchers.pop(machine).finish()
        else:
            self.kill(machine) if fault == "kill" else self.destroy(machine)
        return lambda: (self.heal(machine), self.boot_model(machine))

    def crash_a_rank(self, machine):
        wait_for(lambda: self.processes("grid_rank", machine=machine), "a rank")
        os.kill(self.processes("grid_rank", machine=machine)[0], signal.SIGKILL)

    def test_seeds(self):
        first, last = map(int, os.environ.get("CAMPAIGN_SEEDS", "1-1").split("-"))
        self.begin()
        for seed in range(first, last + 1):
            chance, away = random.Random(seed), {}
            for fault in chance.sample(("crash", "cut", "pause", "shutdown", "kill", "power"), 6):
                while away and (len(away) == 3 or chance.random() < 0.4):
                    back = away.pop(chance.choice(sorted(away)))
                    self.then_runs_on(self.NODES - len(away), back)
                machine = chance.choice(sorted(set(range(self.NODES)) - set(away)))
                print(f"seed {seed}: {fault} on {machine}, without {sorted(away)}", flush=True)
                if fault == "crash":
                    self.then_runs_on(self.NODES - len(away), lambda: self.crash_a_rank(machine))
                else:
                    self.then_runs_on(self.NODES - len(away) - 1,
                                      lambda: away.update({machine: self.strike(fault, machine)}))
            self.then_runs_on(self.NODES, lambda: [back() for back in away.values()])
        self.ends_well()
        self.assertNotIn("going back", self.text)


if __name__ == "__main__":
    main_in_a_sandbox()
