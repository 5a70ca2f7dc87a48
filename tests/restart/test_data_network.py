"""Faults that part the ranks while the launchers still hear each other."""

import contextlib
import os
import signal
import subprocess

from harness import BIN
from machines import MachinesTest, ip, main_in_a_sandbox


class DataNetworkTest(MachinesTest):
    NODES, SPARES = 3, 1
    UDP = "meta l4proto udp drop"

    def boot_all(self, options, *steps):
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, options, BIN / "saving_rank", "restore", *steps)

    def start_job(self, options, faults=1, wait="await_error"):
        self.boot_all(f"--max-restarts {faults} {options}", "save=1#0", "say=ready",
                      *(f"{wait}#{restarts}" for restarts in range(faults)))
        self.await_text("ready", self.NODES)

    def kill_a_rank(self, machine):
        os.kill(self.processes("saving_rank", machine=machine)[0], signal.SIGKILL)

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

    def test_that_stay_down_end_a_job_without_a_checkpoint_at_the_timeout(self):
        self.boot_all("--max-restarts 3 --interface data --startup-timeout 5s", "say=ready",
                      "await_error")
        self.await_text("ready", self.NODES)
        ip(f"link set {self.bridge}d down")
        for launcher in self.launchers.values():
            self.fails(launcher, "on the data network within 5s (--startup-timeout)")
        self.assertNotIn("restart 1 of", self.text)


class LongOutages(SecondNetworkTest):
    def outlast_the_timeout(self):
        self.start_job("--interface data --startup-timeout 4s")
        ip(f"link set {self.bridge}d down")
        for launcher in self.launchers.values():
            launcher.await_text("keeps the checkpoint until the network is back", 2)

    def test_keep_the_checkpoint(self):
        self.outlast_the_timeout()
        ip(f"link set {self.bridge}d up")
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)

    def test_end_with_an_interrupt(self):
        self.outlast_the_timeout()
        self.launchers[1].process.send_signal(signal.SIGINT)
        for launcher in self.launchers.values():
            self.fails(launcher, "interrupted by SIGINT")


class DeadFromTheStart(DataNetworkTest):
    """The first attempt has to run on the job's own nodes."""

    def uses_no_restart(self, machines, source):
        with self.firewall(machines, source, self.UDP):
            self.boot_all("--max-restarts 1", "save=1", "barrier", "say=untouched#0")
            self.all_succeed()
        self.assertEqual(self.text.count("untouched"), 3, self.text)
        self.assertEqual(self.text.count("trying again"), 1, self.text)
        self.assertIn("launcher 3 replaces", self.text)

    def test_a_mute_machine(self):
        self.uses_no_restart([0, 2, 3], 1)

    def test_a_link_one_way(self):
        self.uses_no_restart([1], 2)


class SmallDatagrams(DataNetworkTest):
    def cost_one_restart(self, size):
        self.start_job("")
        with self.firewall([0, 2, 3], 1, f"meta l4proto udp ip length > {size} drop"):
            self.kill_a_rank(0)
            self.all_succeed()
        self.assertRegex(self.text, "restart 1 of 1 from step 1: .*launcher 3 replaces launcher 1")
        self.assertNotIn("trying again", self.text)

    def test_below_what_every_path_must_take(self):
        self.cost_one_restart(300)

    def test_below_what_a_path_without_icmp_must_take(self):
        self.cost_one_restart(1000)


class NarrowPaths(DataNetworkTest):
    NODES, SPARES = 2, 0

    def test_that_no_spare_avoids_use_no_restart(self):
        self.boot_all("--max-restarts 1", "save=1#0", "say=ready", "await_error#0",
                      "resize=100000", "save=2")
        self.await_text("ready", self.NODES)
        with self.firewall([0], 1, "meta l4proto udp ip length > 600 drop"):
            self.kill_a_rank(0)
            self.await_text("trying again from step 1")
        self.all_succeed()


class Plans(SecondNetworkTest):
    def uses_no_restart(self, one, other, victim):
        """The two launchers lose each other, and the third plans before they can tell it."""
        self.start_job("--interface data")
        with self.firewall([one], other, "drop"), self.firewall([other], one, "drop"):
            self.kill_a_rank(victim)
            self.await_text("restored 1 whole", 3)
        self.all_succeed()

    def test_that_start_no_rank_use_no_restart(self):
        self.uses_no_restart(1, 2, victim=0)

    def test_even_if_node_0_did_not_hear_all_accept(self):
        self.uses_no_restart(0, 2, victim=1)


class Pairs(DataNetworkTest):
    NODES, SPARES = 2, 1

    def test_that_lose_udp_are_parted_by_a_spare(self):
        self.start_job("")
        with self.firewall([0], 1, self.UDP):
            self.all_succeed()
        self.assertRegex(self.text, "restart 1 of 1 from step 1: .*launcher 2 replaces")
        self.assertNotIn("trying again", self.text)


class ClosedPortsTest(DataNetworkTest):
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


class ClosedPorts(ClosedPortsTest):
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


class OutagesBehindClosedPorts(ClosedPortsTest):
    NODES, SPARES = 2, 0

    def test_keep_the_checkpoint(self):
        self.start_job("--port 9000 --startup-timeout 3s")
        with self.no_udp_from(1):
            self.await_text("trying again from step 1", 4)
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 2, self.text)


class LateFirewalls(SecondNetworkTest):
    NODES, SPARES = 3, 0

    def test_that_drop_only_the_probes_do_not_stop_a_restart(self):
        self.start_job("--interface data --port 9000 --startup-timeout 4s")
        subprocess.run(["ip", "netns", "exec", self.name(1), "nft",
                        "table ip site { chain in { type filter hook input priority 0;"
                        " iifname data udp dport != 9000-9099 drop; }; }"], check=True)
        self.kill_a_rank(0)
        self.await_text("Check the cables")
        self.await_text("restored 1 whole", 3)
        self.all_succeed()

    def test_nor_if_they_part_only_one_pair(self):
        self.start_job("--interface wire --port 9000 --startup-timeout 4s")
        with self.firewall([1], 2, "udp dport != 9000-9099 drop"):
            self.kill_a_rank(0)
            self.await_text("Check the cables")
            self.await_text("restored 1 whole", 3)
        self.all_succeed()


class FixedPorts(SecondNetworkTest):
    NODES, SPARES = 3, 0

    def keep_the_checkpoint_through_trials(self, set_link):
        self.start_job("--interface data --port 9000 --startup-timeout 3s")
        ip(f"{set_link} down")
        self.await_text("trying again from step 1")
        ip(f"{set_link} up")
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)

    def test_while_a_switch_is_down(self):
        self.keep_the_checkpoint_through_trials(f"link set {self.bridge}d")

    def test_while_an_interface_is_down(self):
        self.keep_the_checkpoint_through_trials(f"-n {self.name(1)} link set data")


class LostCards(SecondNetworkTest):
    NODES, SPARES = 3, 0

    def use_no_restart(self, lose, find):
        for machine in range(self.NODES):
            self.boot(machine, "--max-restarts 1 --interface data", "sh", "-c",
                      "echo begun; until [ $LANDFALL_RESTARTS = 0 -o -e on ]; do sleep 0.02; done; "
                      f"exec {BIN}/saving_rank restore save=1#0 say=ready await_error#0")
        self.await_text("ready", self.NODES)
        self.kill_a_rank(0)
        self.await_text("begun", 2 * self.NODES)
        ip(f"-n {self.name(1)} {lose}")
        (self.folder / "on").touch()
        self.await_text("Check the cables")
        ip(f"-n {self.name(1)} {find}")
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)

    def test_that_are_down_as_the_ranks_join(self):
        self.use_no_restart("link set data down", "link set data up")

    def test_or_have_no_address(self):
        self.use_no_restart("address flush dev data", "address add 10.20.31.2/24 dev data")


class TrialsAcrossPairs(DataNetworkTest):
    NODES, SPARES = 3, 0

    def test_use_no_restart_though_the_ranks_join(self):
        self.boot_all("--max-restarts 1 --port 9000 --startup-timeout 4s", "save=1#0", "say=ready",
                      "exchange")
        self.await_text("ready", self.NODES)
        with self.firewall([1], 2, self.UDP):
            self.await_text("trying again from step 1")
        self.await_text("restored 1 whole", self.NODES)
        for launcher in self.launchers.values():
            launcher.process.kill()
        self.await_end_of_all()
        self.assertEqual(self.text.count("restored nothing"), 3, self.text)


class PartedLaunchers(SecondNetworkTest):
    NODES, SPARES = 3, 0

    def test_are_both_named(self):
        self.start_job("--interface data --startup-timeout 8s")
        with self.firewall([1], 2, "drop"), self.firewall([2], 1, "drop"):
            self.kill_a_rank(0)
            for launcher in self.launchers.values():
                self.assertNotEqual(launcher.finish(), 0)
                self.assertRegex(launcher.text, "launcher [12] did not hear launcher [12]")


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
