"""Jobs so large that most launchers are connected only with the coordinators."""

import os
import signal
import subprocess
import sys

from harness import BIN, wait_for
from machines import MachinesTest, ip, main_in_a_sandbox
from test_data_network import DataNetworkTest, SecondNetworkTest

# Passes each call on to the port that it was meant for, from a loopback address.
PROXY = """
import contextlib, socket, threading
def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
def serve(caller):
    wanted = caller.getsockopt(socket.SOL_IP, 80, 16)  # SO_ORIGINAL_DST
    place = socket.inet_ntoa(wanted[4:8]), int.from_bytes(wanted[2:4], "big")
    with contextlib.suppress(OSError), caller:
        with socket.create_connection(place, source_address=("127.0.0.6", 0)) as inner:
            threading.Thread(target=copy, args=(caller, inner)).start()
            copy(inner, caller)
listener = socket.create_server(("", 7890))
print("listening", flush=True)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""


class FollowersTest(DataNetworkTest):
    NODES, SPARES = 9, 1  # Launchers 0, 3 and 6 are coordinators.

    def all_restore(self, times=1):
        self.all_succeed()
        self.assertEqual(self.text.count("restored 1 whole"), times * self.NODES, self.text)

    def destroy_at_once(self, machines):
        for machine in machines:
            self.signal_all(machine, signal.SIGSTOP)
        self.cut(*machines)
        for machine in machines:
            self.kill(machine)


class Lines(FollowersTest):
    def test_of_a_follower_lead_only_to_coordinators(self):
        self.boot_all("--max-restarts 1", "say=ready", "await_file=go")
        self.await_text("ready", self.NODES)
        sockets = subprocess.check_output(
            ["ip", "netns", "exec", self.name(5), "ss", "-Htn", "state", "established"], text=True)
        (self.folder / "go").touch()
        self.all_succeed()
        self.assertEqual({line.split()[3].split(":")[0] for line in sockets.splitlines()},
                         {f"10.20.30.{machine + 1}" for machine in (0, 3, 6)})


class Losses(FollowersTest):
    def test_of_the_host_and_then_of_the_follower_that_took_its_node(self):
        self.start_job("", faults=2)
        self.kill(0)
        self.await_text("ready", 2 * self.NODES)
        self.boot(0, "--max-restarts 2", BIN / "saving_rank", "restore", "save=1#0", "say=ready",
                  "await_error#0", "await_error#1")
        self.kill(9)
        self.all_restore(2)
        self.assertIn("launcher 9 replaces launcher 0 as node 0", self.text)
        self.assertIn("launcher 0 replaces launcher 9 as node 0", self.text)


class StandIns(FollowersTest):
    NODES, SPARES = 6, 4

    def test_restart_a_job_that_has_lost_all_coordinators(self):
        self.start_job("")
        self.destroy_at_once((0, 3, 6))
        self.all_restore()

    def test_are_found_if_the_first_in_line_is_lost_too(self):
        self.boot_all("--max-restarts 1", "say=ready", "await_error#0")
        self.await_text("ready", self.NODES)
        self.destroy_at_once((0, 3, 6, 1))
        self.all_succeed()
        self.assertEqual(self.text.count("ready"), 2 * self.NODES, self.text)


class Racks(FollowersTest):
    NODES, SPARES = 9, 3

    def test_may_be_lost_with_the_rendezvous_host(self):
        self.start_job("")
        self.destroy_at_once((0, 1, 2))
        self.all_restore()
        self.assertEqual(self.text.count("replaces launcher"), 3, self.text)


class Pairs(FollowersTest):
    def test_of_followers_that_lose_udp_are_parted_by_a_spare(self):
        self.start_job("", wait="exchange")
        with self.firewall([1], 5, self.UDP), self.firewall([5], 1, self.UDP):
            self.all_restore()
        self.assertRegex(self.text, "restart 1 of 1 .*launcher 9 replaces launcher [15] ")
        self.assertNotIn("trying again", self.text)


class Outages(FollowersTest, SecondNetworkTest):
    def test_of_the_data_network_are_waited_for_by_followers_too(self):
        self.start_job("--interface data --startup-timeout 8s")
        ip(f"link set {self.bridge}d down")
        for launcher in self.launchers.values():
            launcher.await_text("keeps the checkpoint until the network is back", 2)
        ip(f"link set {self.bridge}d up")
        self.all_restore()


class Endings(FollowersTest):
    def test_by_an_interrupt_of_a_follower_reach_all(self):
        self.start_job("")
        self.launchers[5].process.send_signal(signal.SIGINT)
        for launcher in self.launchers.values():
            self.assertNotEqual(launcher.finish(), 0)
        self.assertNotIn("restart 1 of", self.text)
        self.assertNotIn("--startup-timeout", self.text)

    def test_of_the_coordinators_ranks_hide_no_loss_from_a_follower(self):
        script = "case $LANDFALL_RESTARTS$LANDFALL_RANK in 0[15]) exec sleep 600; esac; echo ended"
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1 --grace 1s", "sh", "-c", script)
        self.await_text("ended", self.NODES - 2)
        wait_for(lambda: not self.processes("sh"), "the end of the other ranks")
        self.kill(1)
        self.all_succeed()
        self.assertIn("launcher 9 replaces launcher 1", self.text)


class Twins(FollowersTest):
    IDLE = 1

    def test_of_a_running_follower_give_way(self):
        line = ("--max-restarts 1", BIN / "saving_rank", "say=ready", "await_file=go")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, *line)
        self.await_text("ready", self.NODES)
        first = self.launchers[5]
        self.boot(5, *line, place=10)
        twin, self.launchers[5] = self.launchers[5], first
        twin.finish()
        (self.folder / "go").touch()
        self.all_succeed()
        self.fails(twin, "another launcher has already joined")


class Proxies(MachinesTest):
    NODES, SPARES = 3, 0

    def test_before_every_port_hide_no_address(self):
        for machine in range(self.NODES):
            inside = ["ip", "netns", "exec", self.name(machine)]
            proxy = self.enterContext(subprocess.Popen([*inside, sys.executable, "-c", PROXY],
                                                       stdout=subprocess.PIPE))
            self.addCleanup(proxy.kill)
            proxy.stdout.readline()
            subprocess.run([*inside, "nft", "table ip t { chain p { type nat hook prerouting"
                            " priority -100; tcp dport 7400-7410 redirect to 7890; }; }"],
                           check=True)
        for machine in range(self.NODES):
            self.boot(machine, "--max-restarts 1 --startup-timeout 30s", BIN / "saving_rank",
                      "restore", "save=1#0", "await_error#0")
        self.await_text("saved", self.NODES)
        os.kill(self.processes("saving_rank", machine=1)[0], signal.SIGKILL)
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))


if __name__ == "__main__":
    main_in_a_sandbox()
