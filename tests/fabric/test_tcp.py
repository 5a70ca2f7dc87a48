"""The ports, connections and descriptors of libfabric's tcp provider."""

import contextlib
import re
import socket
import struct
import subprocess

import lab
from harness import LANDFALL, PATIENCE, wait_for
from test_fabric import ONE_CARD, FabricTest, LinkTest, shell

# It announces 24 more bytes.
HALF_GREETING = b"\3\0\0\30" + bytes(28)


class Strangers(LinkTest):
    """They call the port of node 1's lane."""

    def setUp(self):
        super().setUp()
        self.start_nodes()
        self.await_rounds()
        [engine] = self.processes("landfall-engine", node=1)
        self.owner = f"pid={engine},"
        self.lane_port = min(int(line.split()[3].split(":")[1]) for line in self.sockets("-l"))

    def sockets(self, *options):
        lines = subprocess.check_output(["ss", "-Htnp", *options], text=True).splitlines()
        return [line for line in lines if self.owner in line]

    def call(self, text):
        caller = socket.create_connection(("127.0.0.1", self.lane_port), PATIENCE, ("127.0.0.9", 0))
        self.addCleanup(caller.close)
        caller.sendall(text)
        return caller

    def expect_no_answer(self, caller):
        with contextlib.suppress(ConnectionResetError):
            self.assertEqual(caller.recv(1), b"")

    def held_callers(self):
        return len(self.sockets("-a", "dst 127.0.0.9"))

    def test_get_no_answer_to_half_a_greeting_or_a_whole_one(self):
        for text in (HALF_GREETING, HALF_GREETING + bytes(24), b"\3", 9 * HALF_GREETING):
            self.expect_no_answer(self.call(text))
        self.expect_success()

    def test_cost_no_descriptor_by_checking_the_port(self):
        for resets in 10 * (0, 1):
            caller = self.call(b"")
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
            caller.close()
            self.call(b"")
        # The lane takes its callers in turn.
        self.expect_no_answer(self.call(bytes(100)))
        wait_for(lambda: self.held_callers() == 0, "the lane to hang up")
        self.expect_success()

    def test_are_not_kept_by_a_spare_endpoint(self):
        def ports():
            lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
            return {int(line.split()[3].rpartition(":")[2]) for line in lines if "engine" in line}
        first = ports()
        self.filter("ip length > 1000 limit rate 1/day burst 1 packets reject with tcp reset")
        wait_for(lambda: ports() - first, "a renewal")
        self.await_rounds()
        self.addCleanup(shell, "sysctl -qw net.ipv4.tcp_syncookies=1")
        shell("sysctl -qw net.ipv4.tcp_syncookies=2")
        for port in ports() - first:
            with contextlib.suppress(ConnectionError):  # A spare that took no link is closed.
                with socket.create_connection(("127.0.0.1", port), PATIENCE) as caller:
                    self.assertEqual(caller.recv(1), b"")
        self.expect_success()

    def test_cost_few_descriptors_in_a_flood(self):
        # As when the kernel's own queue is full, it then passes on callers that have sent nothing.
        self.addCleanup(shell, "sysctl -qw net.ipv4.tcp_syncookies=1")
        shell("sysctl -qw net.ipv4.tcp_syncookies=2")
        for _ in range(100):
            last = self.call(b"")
        self.expect_no_answer(self.call(bytes(100)))
        wait_for(lambda: self.held_callers() <= 16, "the lane to hang up")
        last.sendall(HALF_GREETING)
        self.expect_no_answer(last)
        self.expect_success()


class FirstWrite(LinkTest):
    def test_outlives_a_moment_without_a_route(self):
        def refusals():
            return int(subprocess.getoutput("nstat -asz IpOutNoRoutes").split()[-2])

        shell("ip rule add pref 9 table local", "ip rule delete pref 0",
              f"ip rule add pref 1 ipproto 6 dport {self.port + 8}-{self.port + 16} unreachable")
        self.start_nodes("--silence 1h")
        self.nodes[0].await_text("2 ranks on 2 nodes")
        before = refusals()
        wait_for(lambda: refusals() > before, "a connect() to fail")
        shell("ip rule delete pref 1")
        self.expect_success()


class Descriptors(FabricTest):
    def launch_with_descriptors(self, count):
        return self.start(LANDFALL, "run", "--nodes", 8, "--ranks-per-node", 4, "--lanes", 4,
                          "--heap", "4MiB", "--silence", "1h", *ONE_CARD.split(), "--",
                          "prlimit", f"--nofile={count}", lab.TRAFFIC, 1024, 1)

    def test_a_job_that_may_run_out_says_at_its_start_how_many_are_enough(self):
        job = self.launch_with_descriptors(120)
        self.fails(job, "raise ulimit -Hn, which is 120")
        needed = int(re.search(r"needs (\d+) descriptors", job.text)[1])
        self.succeeds(self.launch_with_descriptors(needed))


if __name__ == "__main__":
    lab.main()
