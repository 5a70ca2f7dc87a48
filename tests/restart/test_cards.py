"""Restarts on machines with several cards, and over IPv6."""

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
