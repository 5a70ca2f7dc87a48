"""Launchers that cannot hear each other neither give up too soon, nor wait in silence."""

import contextlib
import re
import subprocess

from harness import wait_for
from machines import main_in_a_sandbox
from test_data_network import SecondNetworkTest
from test_pace import SAVER, MoveTest


class PartingTest(SecondNetworkTest, MoveTest):
    def sockets(self, machine, line):
        return subprocess.check_output(
            ["ip", "netns", "exec", self.name(machine), "ss", *line.split()], text=True)

    @contextlib.contextmanager
    def parted(self):
        self.cut(0, 1)
        yield
        self.heal(0, 1)


class Moves(PartingTest):
    def test_are_made_once_the_launchers_meet_again(self):
        # What the ranks leave running holds the next plan back until the cut.
        script = f"until [ -e parted ]; do sleep 0.1; done & exec {SAVER} restore save_until=go"
        options = "--max-restarts 1 --interface data --startup-timeout 10s --grace 1min"
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, options, "sh", "-c", script)
        self.await_text("saved 1\n", self.NODES)
        self.slow_down_until(lambda: not self.processes("saving_rank", machine=0))
        with self.parted():
            for name in ("parted", "go"):
                (self.folder / name).touch()
            self.launchers[0].await_text("keeps the checkpoint until the network is back", 3)
        self.all_succeed()
        self.assertEqual(self.text.count(" whole"), self.NODES, self.text)


class Hangs(PartingTest):
    def test_are_told_of_and_end_once_the_launchers_meet_again(self):
        self.boot_all("--max-restarts 1 --interface data --step-timeout 4s", "save_until=hang#0",
                      "await_file=never#0")
        self.await_text("saved 1\n", self.NODES)
        with self.parted():
            (self.folder / "hang").touch()
            self.await_text("the ranks here have finished no step")
        self.all_succeed()


class Farewells(PartingTest):
    NODES, SPARES = 3, 0

    def test_that_another_has_heard_are_not_awaited(self):
        self.start_job("--interface wire --startup-timeout 10min", wait="await_file=go")
        with self.firewall([0], 2, f"tcp dport {self.PORT} reject with tcp reset"):
            wait_for(lambda: not self.sockets(2, f"-Htn state established dst first:{self.PORT}"),
                     "the reset")
            (self.folder / "go").touch()
            self.all_succeed()


class Echoes(PartingTest):
    NODES, SPARES = 2, 0

    def test_are_answered_only_on_the_cards_of_the_job(self):
        self.start_job("--interface data", wait="await_file=go")
        listening = self.sockets(0, "-Huln")
        (self.folder / "go").touch()
        self.all_succeed()
        self.assertEqual(set(re.findall(r"([^\s%]+)\S*:\d+ ", listening)), {"10.20.31.1"})


if __name__ == "__main__":
    main_in_a_sandbox()
