"""Restarts on machines with several cards, and over IPv6."""

import array
import fcntl
import os
import socket
import struct
import subprocess

from harness import wait_for
from machines import ip, main_in_a_sandbox
from test_data_network import DataNetworkTest, SecondNetworkTest


class OneDead(SecondNetworkTest):
    def restart_after(self, options, fault):
        self.start_job(options)
        ip(fault)
        self.kill_a_rank(2)
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)
        self.assertNotRegex(self.text, "replaces|trying again")

    def test_of_two_that_are_named(self):
        self.restart_after("--interface data,wire", f"-n {self.name(1)} link set data down")

    def test_of_two_that_the_job_has_chosen(self):
        self.restart_after("", f"link set {self.name(1)}d nomaster")
        self.assertIn("not all nodes answered on data", self.text)

    def test_on_which_the_launchers_met(self):
        self.restart_after("", f"link set {self.name(0)} nomaster")
        self.assertIn("not all nodes answered on wire", self.text)


class AllDead(SecondNetworkTest):
    def test_the_machine_gives_way(self):
        self.start_job("")
        self.set_cable(0, "down")
        self.cut(0)
        self.await_text("restored 1 whole", 3)
        self.kill(0)
        self.all_succeed()
        self.assertIn("launcher 3 replaces launcher 0", self.text)


class FastestDead(SecondNetworkTest):
    NODES, SPARES = 2, 1

    def add_tap(self, megabits):
        """Only a tap's speed can be set."""
        TUNSETIFF, TAP, SIOCETHTOOL, GET, SET = 0x400454ca, 2, 0x8946, 1, 2
        tap = os.open("/dev/net/tun", os.O_RDWR)
        self.addCleanup(os.close, tap)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"tap", TAP))
        link = array.array("I", [GET] + 10 * [0])
        request = struct.pack("16sP16x", b"tap", link.buffer_info()[0])
        with socket.socket() as asker:
            fcntl.ioctl(asker, SIOCETHTOOL, request)
            link[0] = SET
            struct.pack_into("H", link, 12, megabits)
            fcntl.ioctl(asker, SIOCETHTOOL, request)

    def setUp(self):
        """The card `fast` has the speed of the fastest port of the bridge under it."""
        if not os.access("/dev/net/tun", os.W_OK):
            self.skipTest("this user may not open /dev/net/tun")
        super().setUp()
        for machine in range(self.NODES + self.SPARES):
            self.add_tap(40_000)
            ip(f"link set tap netns {self.name(machine)}")
            for line in ("address flush dev data", "link add hub up type bridge",
                         "link set data master hub", "link set tap up master hub",
                         "link add fast link hub up type macvlan",
                         f"address add 10.20.31.{machine + 1}/24 dev fast"):
                ip(f"-n {self.name(machine)} {line}")
            wait_for(lambda: subprocess.run(
                ["ip", "netns", "exec", self.name(machine), "grep", "-qx", "40000",
                 "/sys/class/net/fast/speed"], check=False).returncode == 0, "the card's speed")

    def test_the_machine_gives_way_to_a_spare(self):
        self.start_job("")
        self.set_cable(1, "nomaster")
        self.all_succeed()
        self.assertRegex(self.text, "launcher 2 replaces launcher 1")
        self.assertEqual(self.text.count("using fast (10.20.31.0/24, 40 Gbit/s)\n"), 2, self.text)

    def test_the_job_waits_for_their_switch(self):
        self.start_job("--startup-timeout 1h")
        ip(f"link set {self.bridge}d down")
        self.await_text("Check the cables")
        ip(f"link set {self.bridge}d up")
        self.all_succeed()
        self.assertNotIn("using wire", self.text)

    def test_the_job_takes_a_slower_network_in_the_end(self):
        self.start_job("--startup-timeout 10s")
        ip(f"link set {self.bridge}d down")
        self.all_succeed()
        self.assertRegex(self.launchers[0].text, "(?s)using fast.*using wire")


class Ipv6(DataNetworkTest):
    def test_a_spare_replaces_a_machine_that_loses_udp(self):
        for machine in range(self.NODES + self.SPARES):
            ip(f"-n {self.name(machine)} -4 address flush dev wire")
            ip(f"-n {self.name(machine)} address add fd00::{machine + 1}/64 dev wire nodad")
        with open("/etc/hosts", "w") as hosts:
            hosts.write("fd00::1 first\n")
        self.start_job("")
        ip(f"-n {self.name(1)} -6 rule add ipproto udp blackhole")
        self.all_succeed()
        self.assertRegex(self.text, "restart 1 of 1 from step 1: .*launcher 3 replaces launcher 1")
        self.assertNotIn("trying again", self.text)


if __name__ == "__main__":
    main_in_a_sandbox()
