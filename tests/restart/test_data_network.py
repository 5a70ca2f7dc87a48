"""Faults that part the ranks while the launchers still hear each other."""

import contextlib
import subprocess

from harness import BIN
from machines import MachinesTest, ip, main_in_a_sandbox


class DataNetworkTest(MachinesTest):
    NODES, SPARES = 3, 1
    UDP = "meta l4proto udp drop"

    def boot_all(self, options, *steps):
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, options, BIN / "saving_rank", "restore", *steps)

    def start_job(self, options, faults=1):
        self.boot_all(f"--max-restarts {faults} {options}", "save=1#0", "say=ready",
                      *(f"await_error#{restarts}" for restarts in range(faults)))
        self.await_text("ready", self.NODES)

    def all_succeed(self):
        for launcher in self.launchers.values():
            launcher.finish()
        for launcher in self.launchers.values():
            self.succeeds(launcher)


class SecondNetworkTest(DataNetworkTest):
    def setUp(self):
        super().setUp()
        ip(f"link add {self.bridge}d up type bridge")
        for machine in range(self.NODES + self.SPARES):
            name = self.name(machine)
            ip(f"link add {name}d up master {self.bridge}d type veth peer name data netns {name}")
            ip(f"-n {name} address add 10.20.31.{machine + 1}/24 dev data")
            ip(f"-n {name} link set data up")

    def set_cable(self, machine, state):
        ip(f"link set {self.name(machine)}d {state}")


class Cables(SecondNetworkTest):
    NODES, SPARES = 3, 2

    def test_cost_one_restart_each_and_give_way_to_spares(self):
        self.start_job("--interface data", faults=2)
        self.set_cable(1, "down")
        self.await_text("ready", 6)
        self.set_cable(0, "down")
        self.all_succeed()
        self.assertRegex(self.text, "restart 1 of 2 from step 1: .*launcher 3 replaces launcher 1")
        self.assertRegex(self.text, "restart 2 of 2 from step 1: .*launcher 4 replaces launcher 0")
        self.assertNotIn("trying again", self.text)


class Switches(SecondNetworkTest):
    def test_are_waited_for(self):
        self.start_job("--interface data")
        ip(f"link set {self.bridge}d down")
        self.await_text("Check the cables")
        self.assertEqual(self.processes("saving_rank"), [])
        ip(f"link set {self.bridge}d up")
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)

    def test_that_stay_down_end_the_job_at_the_timeout(self):
        self.start_job("--interface data --startup-timeout 5s", faults=3)
        ip(f"link set {self.bridge}d down")
        for launcher in self.launchers.values():
            self.fails(launcher, "on the data network within 5s (--startup-timeout)")
        self.assertNotIn("restart 1 of", self.text)


class Pairs(DataNetworkTest):
    NODES, SPARES = 2, 1

    def test_that_lose_udp_are_parted_by_a_spare(self):
        self.start_job("")
        with self.firewall([0], 1, self.UDP):
            self.all_succeed()
        self.assertRegex(self.text, "restart 1 of 1 from step 1: .*launcher 2 replaces")
        self.assertNotIn("trying again", self.text)


class ClosedPorts(DataNetworkTest):
    """A firewall passes only the engines' ports, so the launchers cannot probe."""

    OPTIONS = "--port 9000 --startup-timeout 6s"

    def setUp(self):
        super().setUp()
        for machine in range(self.NODES + self.SPARES):
            subprocess.run(["ip", "netns", "exec", self.name(machine), "nft",
                            "table ip site { chain in { type filter hook input priority 0;"
                            " iifname wire udp dport != 9000-9099 drop; }; }"], check=True)

    @contextlib.contextmanager
    def no_udp_from(self, source):
        with self.firewall(set(range(self.NODES + self.SPARES)) - {source}, source, self.UDP):
            yield

    def test_leave_it_to_an_attempt_that_uses_no_restart(self):
        self.start_job(self.OPTIONS)
        with self.no_udp_from(1):
            self.all_succeed()
        self.assertRegex(self.text, "trying again from step 1.*launcher 3 replaces launcher 1")

    def test_let_a_spare_step_in_for_the_first_attempt_too(self):
        with self.no_udp_from(1):
            self.boot_all(f"--max-restarts 1 {self.OPTIONS}", "say=untouched#0")
            self.all_succeed()
        self.assertEqual(self.text.count("untouched"), 3, self.text)


class DeadNetworks(DataNetworkTest):
    NODES, SPARES = 2, 0

    def test_between_a_pair_are_waited_for_if_there_is_no_spare(self):
        self.start_job("")
        with self.firewall([0], 1, self.UDP):
            self.await_text("did not reach launcher")
        self.all_succeed()

    def test_are_not_tried_for_ever(self):
        with self.firewall([0], 1, self.UDP):
            self.boot_all("--max-restarts 1 --startup-timeout 4s")
            for launcher in self.launchers.values():
                self.fails(launcher, "unreachable over UDP", "no restart is left")
        self.assertIn("trying again", self.text)


if __name__ == "__main__":
    main_in_a_sandbox()
