"""Which cards a job takes, by --interface or by itself, over IPv4 and IPv6."""

import re

from harness import BIN, LANDFALL
from lab import TRAFFIC, NetworkTest, main

ROUNDS, BLOCK = 10, 1 << 18


class Switches(NetworkTest):
    """Three hosts. Card eN of host H has the address ADDRESS.format(N, H + 1)."""

    ADDRESS, PREFIX = "10.{}.0.{}", "/24"
    FIRST = "10.0.0.1"

    def setUp(self):
        super().setUp()
        self.switch = self.host()
        self.hosts = [self.host() for _ in range(3)]
        self.add_network(0)

    def add_network(self, number, mtu=1500, subnet=None):
        self.switch.run(f"ip link add hub{number} mtu {mtu} up type bridge mcast_snooping 0")
        for node, host in enumerate(self.hosts):
            host.plug(f"e{number}", self.switch, f"p{number}{node}", mtu)
            self.switch.run(f"ip link set p{number}{node} master hub{number}")
            address = (self.ADDRESS.format(number, node + 1) if subnet is None else
                       self.ADDRESS.format(subnet, 10 * number + node + 1))
            host.run(f"ip address add {address}{self.PREFIX} dev e{number}")

    def run_job(self, options=""):
        """Returns what the job has said of its cards."""
        self.start_job(self.hosts, self.FIRST, options, BLOCK, ROUNDS)
        self.finish_job()
        return "".join(re.findall("landfall: using (.*)", "".join(n.text for n in self.nodes)))

    def has_carried(self, card):
        return self.hosts[0].sent(card)[0] > BLOCK


class Unasked(Switches):
    def test_all_equal_cards_are_taken_through_a_firewall_that_passes_the_jobs_ports(self):
        self.add_network(1)
        self.hosts[1].run("ip link set e1 down", "ip link set e1 name other up")
        self.hosts[2].drop("input", "udp dport != 9000-9099")
        self.assertEqual(self.run_job("--port 9000 --ranks-per-node 2"),
                         "e0 (10.0.0.0/24, 10 Gbit/s) and e1/other (10.1.0.0/24, 10 Gbit/s)")

    def test_a_better_card_replaces_that_of_the_rendezvous(self):
        self.add_network(1, mtu=9000)
        self.assertEqual(self.run_job(), "e1 (10.1.0.0/24, 10 Gbit/s)")
        self.assertTrue(self.has_carried("e1"))
        self.assertFalse(self.has_carried("e0"))

    def test_a_subnet_that_does_not_join_all_nodes_is_left_out(self):
        self.add_network(1, mtu=9000)
        self.add_network(2, mtu=9000)
        self.switch.run("ip link set p12 nomaster")
        self.hosts[1].drop("output", "oifname e2")
        self.assertRegex(self.run_job(), r"^e0 \([^)]*\); not all nodes answered on e1 .* and e2")

    def test_a_further_routed_network_is_taken_only_if_it_is_named(self):
        self.switch.run("sysctl -qw net.ipv4.ip_forward=1")
        for node, host in enumerate(self.hosts):
            host.plug("far", self.switch, f"r{node}", 9000)
            self.switch.run(f"ip address add 10.9.{node}.1/24 dev r{node}")
            host.run(f"ip address add 10.9.{node}.2/24 dev far",
                     f"ip route add default via 10.9.{node}.1")
        self.assertEqual(self.run_job(), "e0 (10.0.0.0/24, 10 Gbit/s)")
        self.assertFalse(self.has_carried("far"))
        self.assertIn("far (routed", self.run_job("--interface e0,10.9.0.0/16"))

    def test_two_cards_of_one_subnet_are_both_taken(self):
        self.add_network(1, subnet=0)
        for host in self.hosts:
            host.run("sysctl -qw net.ipv4.conf.all.rp_filter=2")
        self.assertRegex(self.run_job(), r"^e0 \([^)]*\) and e1 \([^)]*\)$")


class Asked(Switches):
    def test_a_list_may_name_what_only_some_machines_have(self):
        self.add_network(1)
        self.add_network(2)
        self.hosts[1].run("ip link set e1 down", "ip link set e1 name other up")
        self.assertEqual(self.run_job("--interface e1,e2,other"),
                         "e1/other (10.1.0.0/24, 10 Gbit/s) and e2 (10.2.0.0/24, 10 Gbit/s)")
        self.assertFalse(self.has_carried("e0"))

    def test_a_machine_without_a_setting_follows_one_with(self):
        self.add_network(1)
        wrapper = self.folder / "wrapper"
        wrapper.write_text('#!/bin/sh\n[ $LANDFALL_NODE = 1 ] && export LANDFALL_INTERFACE=e1\n'
                           f'exec {TRAFFIC} "$@"\n')
        wrapper.chmod(0o755)
        self.start_job(self.hosts, self.FIRST, "", BLOCK, ROUNDS, program=wrapper)
        self.finish_job()
        self.assertFalse(self.has_carried("e0"))


class Ipv6(Switches):
    ADDRESS, PREFIX = "fd00:{}::{}", "/64 nodad"
    FIRST = "[fd00::1]"

    def test_carries_a_job_on_two_cards(self):
        self.add_network(1)
        both = "e0 (fd00::/64, 10 Gbit/s) and e1 (fd00:1::/64, 10 Gbit/s)"
        self.assertEqual(self.run_job("--interface fd00::/16 --ranks-per-node 2"), both)
        self.assertEqual(self.run_job("--max-restarts 1"), both)

    def test_carries_the_data_of_launchers_that_met_over_ipv4(self):
        self.add_network(1, mtu=9000)
        for node, host in enumerate(self.hosts):
            host.run(f"ip address add 10.0.0.{node + 1}/24 dev e0")
        self.start_job(self.hosts, "10.0.0.1", "--interface e1", BLOCK, ROUNDS)
        self.finish_job()
        self.assertFalse(self.has_carried("e0"))


class DeadRendezvousCard(Switches):
    """The job's data is on e1 alone, so that only the launchers are put to the test."""

    def outlive(self, options, host, command):
        self.add_network(1, mtu=9000)
        self.start_job(self.hosts, self.FIRST, options)
        self.await_rounds()
        host.run(command)
        self.stop_job()
        self.assertNotIn("restart", self.nodes[0].text)

    def test_of_node_0(self):
        self.outlive("", self.switch, "ip link set p00 nomaster")

    def test_that_is_down(self):
        self.outlive("", self.hosts[2], "ip link set e0 down")

    def test_of_node_0_with_restarts(self):
        self.outlive("--max-restarts 1", self.switch, "ip link set p00 nomaster")

    def test_that_is_down_with_restarts(self):
        self.outlive("--max-restarts 1", self.hosts[1], "ip link set e0 down")


class Doctor(Switches):
    def doctor(self, *options, **env):
        return self.succeeds(self.start(*self.hosts[0].inside, LANDFALL, "doctor", *options,
                                        env=env))

    def test_checks_each_card(self):
        self.add_network(1, mtu=9000, subnet=0)
        text = self.doctor()
        self.assertRegex(text, r"warn +MTU +1500 on e0\n.*\nok +MTU +9000 on e1")
        self.assertRegex(text, "shared subnet +e1")
        self.assertIn("neighbour table", text)
        self.switch.run("ip link set p10 down")
        self.hosts[0].run("ip link show e1")  # Makes the kernel take note at once.
        self.assertRegex(self.doctor("--interface", "e0,e1"),
                         "warn +interface +e1 .*without a link")

    def test_finds_a_card_that_hashes_no_ports_and_a_small_neighbour_table(self):
        self.add_network(1)
        mount = ("mount -t tmpfs none /proc/sys/net/ipv4/neigh; cd /proc/sys/net/ipv4/neigh;"
                 "mkdir default; echo 1024 > default/gc_thresh3;"
                 f"LD_PRELOAD={BIN.parent}/lib/libhashing_cards.so exec {LANDFALL} doctor")
        text = self.succeeds(self.start(*self.hosts[0].inside, "unshare", "--mount", "sh", "-ec",
                                        mount))
        self.assertRegex(text,
                         "warn +UDP hashing +e0.*\n +fix: ethtool -N e0 rx-flow-hash udp4 sdfn")
        self.assertRegex(text, "ok +UDP hashing +e1 picks")
        self.assertRegex(text, "warn +neighbour table .* 448 nodes.*\n.*gc_thresh3=8192")


if __name__ == "__main__":
    main()
