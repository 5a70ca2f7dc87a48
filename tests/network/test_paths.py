"""Real jobs on networks where TCP works, but a careless sender of UDP does not."""

import ctypes
import os
import re
import signal
import time

from harness import BIN, GATHER, LANDFALL, status_of, wait_for
from lab import TRAFFIC, NetworkTest, main


def signal_all(pids, number):
    for pid in pids:
        os.kill(pid, number)


class PathMtu(NetworkTest):
    def setUp(self):
        """Two hosts with jumbo frames, and a router between them."""
        super().setUp()
        self.router = self.host()
        self.router.run("sysctl -qw net.ipv4.ip_forward=1")
        self.hosts = [self.host(), self.host()]
        for side, host in enumerate(self.hosts):
            host.plug("e0", self.router, f"r{side}", mtu=9000)
            self.router.run(f"ip address add 10.{side}.0.1/24 dev r{side}")
            host.run(f"ip address add 10.{side}.0.2/24 dev e0", "ip link set e0 gso_max_segs 1",
                     f"ip route add default via 10.{side}.0.1")

    def narrow_router(self, mtu):
        for side in (0, 1):
            self.router.run(f"ip route replace 10.{side}.0.0/24 dev r{side} mtu {mtu}")

    def expect_full_datagrams(self, mtu):
        self.await_rounds()
        self.assertGreater(self.packet_size(self.hosts[0]), 0.7 * mtu)
        fragments = self.hosts[0].run("nstat -asz IpFragCreates")
        self.assertRegex(fragments, r"IpFragCreates +0 ")

    def test_is_followed_from_the_start(self):
        self.narrow_router(1500)
        self.start_job(self.hosts, "10.0.0.2", "--ranks-per-node 2")
        self.expect_full_datagrams(1500)
        self.stop_job()

    def test_is_followed_when_it_shrinks_below_the_size_of_a_heartbeat(self):
        self.start_job(self.hosts, "10.0.0.2", "--ranks-per-node 2", block=1 << 20)
        self.expect_full_datagrams(9000)
        for mtu in (4000, 1400, 600):
            self.narrow_router(mtu)
            self.expect_full_datagrams(mtu)
        self.stop_job()

    def test_is_taken_from_a_route(self):
        for side, host in enumerate(self.hosts):
            host.run(f"ip route replace default via 10.{side}.0.1 mtu 1400")
        self.router.drop("forward", "meta length gt 1400")
        self.start_job(self.hosts, "10.0.0.2")
        self.expect_full_datagrams(1400)
        self.stop_job()

    def test_is_found_without_icmp_and_regained(self):
        self.router.drop("forward", "meta length gt 1450")
        self.start_job(self.hosts, "10.0.0.2")
        self.await_rounds()
        self.router.run("nft flush ruleset")
        wait_for(lambda: self.packet_size(self.hosts[0]) > 3000, "jumbo frames")
        self.stop_job()

    def test_holds_up_no_large_message_of_the_launchers_without_icmp(self):
        self.router.run("nft 'table ip t { chain c { type filter hook forward priority 0;"
                        " meta length gt 1280 drop; }; }'")
        for options in ("", "--max-restarts 1"):
            self.start_job(self.hosts, "10.0.0.2",
                           f"--ranks-per-node 8 --startup-timeout 30s {options}", rounds=1)
            self.finish_job()


class CabledPair(NetworkTest):
    def setUp(self):
        super().setUp()
        self.hosts = [self.host(), self.host()]
        self.hosts[0].plug("e0", self.hosts[1], "e0")
        for side, host in enumerate(self.hosts):
            host.run(f"ip address add 10.1.0.{side + 1}/24 dev e0")


class Trains(CabledPair):
    def await_trains(self):
        wait_for(lambda: self.packet_size(self.hosts[0]) > 3000, "trains")

    def test_that_vanish_are_given_up_until_they_pass_again(self):
        self.hosts[0].drop("output", "meta length gt 1500")
        self.start_job(self.hosts, "10.1.0.1")
        self.await_rounds(20)
        self.hosts[0].run("nft flush ruleset")
        self.await_trains()
        self.stop_job()

    def test_outlast_a_route_flap(self):
        self.start_job(self.hosts, "10.1.0.1", block=1 << 20)
        self.await_trains()
        for _ in range(3):
            self.hosts[0].run("ip route add blackhole 10.1.0.2/32", "sleep 0.2",
                              "ip route del blackhole 10.1.0.2/32")
            time.sleep(0.1)
        self.await_trains()
        self.stop_job()


class Addresses(CabledPair):
    def test_on_loopback(self):
        for side, host in enumerate(self.hosts):
            host.run(f"ip address add 10.7.0.{side + 1}/32 dev lo",
                     f"ip route add 10.7.0.{2 - side} via 10.1.0.{2 - side} src 10.7.0.{side + 1}")
        for options in ("", "--interface lo"):
            self.start_job(self.hosts, "10.7.0.1", options, rounds=5)
            self.finish_job()

    def test_a_named_card_carries_the_job_though_another_is_in_its_subnet(self):
        self.hosts[0].plug("e1", self.hosts[1], "e1", mtu=9000)
        for side, host in enumerate(self.hosts):
            host.run(f"ip address add 10.1.0.{side + 11}/24 dev e1",
                     "sysctl -qw net.ipv4.conf.all.rp_filter=2")
        self.start_job(self.hosts, "10.1.0.1", "--interface e1", rounds=20)
        self.finish_job()
        for host in self.hosts:
            self.assertGreater(host.sent("e1")[0], 20 * 65536)
            self.assertLess(host.sent("e0")[0], 65536)


class SharedLink(CabledPair):
    def test_a_job_that_floods_it_is_only_slow(self):
        for host in self.hosts:
            host.run("tc qdisc add dev e0 root tbf rate 20mbit burst 20k latency 20ms",
                     "ip link set e0 mtu 9000")
        self.start_job(16 * self.hosts, "10.1.0.1", "--ranks-per-node 2 --network none", block=8192,
                       rounds=1)
        self.finish_job()


class Crowd(NetworkTest):
    def test_nodes_that_share_one_core_are_only_slow(self):
        core = min(os.sched_getaffinity(0))
        self.succeeds(self.start(*self.host().inside, "taskset", "--cpu-list", core, LANDFALL,
                                 "run", "--nodes", 64, "--heap", "2MiB", "--", TRAFFIC, 1024, 2))


class ChokedPorts(NetworkTest):
    """Eight hosts whose ports are slow both ways, and queue only three datagrams."""

    PORT = "tbf rate 200kbit burst 3000 limit 4000"
    NETWORK = "delay=40ms"

    def test_survivors_fail_the_same_steps(self):
        switch = self.host()
        switch.run("ip link add name hub up type bridge")
        hosts = [self.host() for _ in range(8)]
        for node, host in enumerate(hosts):
            host.plug("e0", switch, f"p{node}")
            switch.run(f"ip link set p{node} master hub")
            host.run(f"ip address add 10.0.0.{node + 1}/24 dev e0")
        self.start_job(hosts, "10.0.0.1", f"--network {self.NETWORK} --grace 60s",
                       program=BIN / "sums_rank")
        for node in self.nodes[:2]:
            node.await_text("ready")
        for node, host in enumerate(hosts):
            switch.run(f"tc qdisc add dev p{node} root {self.PORT}")
            host.run(f"tc qdisc add dev e0 root {self.PORT}")
        self.cut_off(switch, 7)
        for node in self.nodes[:2]:
            node.await_text("successes:")
        first, second = (re.search("successes:.*", node.text)[0] for node in self.nodes[:2])
        self.assertEqual(first, second)
        self.all_fail()

    def cut_off(self, switch, node):
        switch.run(f"ip link set p{node} nomaster")


class ThreeHosts(NetworkTest):
    def setUp(self):
        super().setUp()
        self.router = self.host()
        self.router.run("sysctl -qw net.ipv4.ip_forward=1")
        self.hosts = [self.host() for _ in range(3)]
        for side, host in enumerate(self.hosts):
            host.plug("e0", self.router, f"r{side}")
            self.router.run(f"ip address add 10.{side}.0.1/24 dev r{side}")
            host.run(f"ip address add 10.{side}.0.2/24 dev e0",
                     f"ip route add default via 10.{side}.0.1")


class UnusedLink(ThreeHosts):
    """Only the deadlock detector's vote would take it, and that of a plan which all destroy."""

    def setUp(self):
        super().setUp()
        self.start_job(self.hosts, "10.0.0.2", program=BIN / "waiting_rank")
        for node in self.nodes:
            node.await_text("ready")
        self.router.drop("forward", "ip saddr != 10.0.0.2 ip daddr != 10.0.0.2")

    def test_may_be_dead_while_some_rank_computes(self):
        (self.folder / "drop").touch()
        (self.folder / "cut").touch()
        time.sleep(12)
        self.router.run("nft flush ruleset")
        (self.folder / "stop").touch()
        self.finish_job()

    def test_hides_no_deadlock(self):
        (self.folder / "cut").touch()
        (self.folder / "deadlock").touch()
        self.fails(self.nodes[0], "has not answered")
        self.all_fail()


class LostMachine(ThreeHosts):
    """To the engine of a stopped rank, a cut looks like the suspension of the whole job."""

    def ends(self, node, options=""):
        self.start_job(self.hosts, "10.0.0.2", options)
        self.await_rounds()
        os.kill(self.processes("traffic_rank", rank=node)[0], signal.SIGSTOP)
        self.router.run("sysctl -qw net.ipv4.ip_forward=0")
        self.fails(self.nodes[node], f"rank {node} is stopped")
        self.all_fail()

    def test_a_guest_ends_its_stopped_rank(self):
        self.ends(2)

    def test_node_0_ends_its_stopped_rank(self):
        self.ends(0)

    def test_a_launcher_that_may_restart_does_so_too(self):
        self.ends(2, "--max-restarts 1 --startup-timeout 5s")


class DebuggedRank(ThreeHosts):
    def test_on_a_lost_machine_holds_its_launcher_no_longer_than_a_stopped_one(self):
        ptrace_seize, ptrace_interrupt, any_thread = 0x4206, 0x4207, 0x40000000
        self.start_job(self.hosts, "10.0.0.2", "--grace 1s")
        self.await_rounds()
        [rank] = self.processes("traffic_rank", rank=2)
        threads = sorted(map(int, os.listdir(f"/proc/{rank}/task")), key=rank.__eq__)
        ptrace = ctypes.CDLL(None).ptrace
        if any(ptrace(ptrace_seize, thread, None, None) != 0 for thread in threads):
            self.stop_job()
            self.cannot_run("ptrace is not allowed")
        try:
            for thread in threads:
                ptrace(ptrace_interrupt, thread, None, None)
            self.router.run("sysctl -qw net.ipv4.ip_forward=0")
            wait_for(lambda: status_of(rank, "State") == "Z", "the end of the rank")
        finally:
            os.kill(rank, signal.SIGKILL)
            for thread in threads:
                while os.WIFSTOPPED(os.waitpid(thread, any_thread)[1]):
                    continue
        self.fails(self.nodes[2], "rank 2 is stopped")
        self.all_fail()


class TimeSlices(ThreeHosts):
    def test_a_launcher_that_wakes_before_its_rank_finds_no_machine_lost(self):
        self.start_job(self.hosts, "10.0.0.2", "--max-restarts 1")
        self.await_rounds()
        launchers = self.processes("landfall") + self.processes("landfall-keeper")
        children = self.processes("traffic_rank") + self.processes("landfall-engine")
        for _ in range(5):
            for group, number, seconds in ((launchers + children, signal.SIGSTOP, 5.5),
                                           (launchers, signal.SIGCONT, 0.2),
                                           (children, signal.SIGCONT, 0.5)):
                for pid in group:
                    os.kill(pid, number)
                time.sleep(seconds)
        self.stop_job()
        for node in self.nodes:
            self.assertNotIn("restart", node.text)


class LostProbes(ThreeHosts):
    def test_in_each_of_several_suspensions_are_not_one_outage(self):
        self.start_job(self.hosts, "10.0.0.2", "--max-restarts 1")
        self.await_rounds()
        launchers = self.processes("landfall") + self.processes("landfall-keeper")
        children = self.processes("traffic_rank") + self.processes("landfall-engine")
        for _ in range(5):
            signal_all(launchers + children, signal.SIGSTOP)
            for forwards, seconds in ((0, 3.5), (1, 2)):
                self.router.run(f"sysctl -qw net.ipv4.ip_forward={forwards}")
                time.sleep(seconds)
            for group, seconds in ((launchers, 0.2), (children, 0.5)):
                signal_all(group, signal.SIGCONT)
                time.sleep(seconds)
        self.stop_job()
        for node in self.nodes:
            self.assertNotIn("restart", node.text)


class StoppedLauncher(ThreeHosts):
    def test_is_not_called_until_its_listen_queue_is_full(self):
        self.hosts[0].run("sysctl -qw net.core.somaxconn=1")
        self.start_job(self.hosts, "10.0.0.2", "--max-restarts 1")
        self.await_rounds()
        stopped = self.processes("traffic_rank") + self.processes("landfall-engine")
        stopped += [pid for pid in self.processes("landfall-keeper") if os.path.samefile(
            f"/proc/{pid}/ns/net", f"/proc/{self.hosts[0].holder.pid}/ns/net")]
        signal_all(stopped, signal.SIGSTOP)
        # The connections end, as they do once their buffers are full.
        with self.resets(self.hosts[0]):
            time.sleep(1)
        time.sleep(22)
        signal_all(stopped, signal.SIGCONT)
        self.stop_job()
        for node in self.nodes:
            self.assertNotIn("restart", node.text)


class LastWords(ThreeHosts):
    def test_of_a_launcher_that_must_call_again_hold_up_no_other(self):
        self.start_job(self.hosts, "10.0.0.2", "--max-restarts 1 --startup-timeout 10min")
        self.await_rounds()
        with self.resets(self.hosts[0], "ip saddr 10.2.0.2 tcp dport 7400"):
            wait_for(lambda: not self.hosts[2].run("ss -Htn state established dport 7400"),
                     "the reset")
            # Node 1 tells node 0 of the success, so only node 2's farewell is missing.
            (self.folder / "stop").touch()
            self.succeeds(self.nodes[1])
        self.finish_job()


class AbsentSpare(ThreeHosts):
    def miss_the_end(self, ending):
        """Each machine runs one line twice. The first run's ranks end with this command."""
        rank = f"[ -e second ] && exit; echo ran; until [ -e go ]; do sleep 0.05; done; {ending}"
        script = '"$@"; echo first: $?; touch second; LANDFALL_RUN_ID=second "$@"; exit'
        self.nodes = [
            self.start(*host.inside, "sh", "-c", script,
                       "sh", LANDFALL, "run", "--nodes", 2, "--spare-nodes", 1,
                       "--max-restarts", 1, "--node-rank", node, "--rendezvous", "10.0.0.2:7400",
                       "--startup-timeout", "30s", "sh", "-c", rank,
                       env={"LANDFALL_TOKEN": "open sesame"})
            for node, host in enumerate(self.hosts)]
        for node in self.nodes[:2]:
            node.await_text("ran")
        time.sleep(3)  # For the spare to see the job run.
        with self.resets(self.hosts[2]):
            (self.folder / "go").touch()
            for node in self.nodes[:2]:
                node.await_text("first:")
        self.finish_job()
        self.assertRegex(self.nodes[2].text, "outcome is unknown.*is in run second.*\nfirst: 1")

    def test_at_a_success_gives_way_to_the_next_run(self):
        self.miss_the_end("true")

    def test_at_a_failure_does_so_too(self):
        self.miss_the_end("false")


class StrandedLauncher(ThreeHosts):
    def launch_at(self, node):
        return self.start(*self.hosts[node].inside, LANDFALL, "run", "--nodes", 2, "--max-restarts",
                          1, "--node-rank", node, "--rendezvous", "10.0.0.2:7400", "sh", "-c",
                          "[ $LANDFALL_RESTARTS = 1 ] || exec sleep 600",
                          env={"LANDFALL_TOKEN": "open sesame"})

    def test_hands_on_no_interrupt_that_nobody_has_heard(self):
        first, stranded = (self.launch_at(node) for node in (0, 1))
        wait_for(lambda: len(self.processes("sleep")) == 2, "the ranks")
        with self.resets(self.hosts[1]):
            wait_for(lambda: not self.processes("sleep"), "the silence limit")
            stranded.process.send_signal(signal.SIGINT)
            self.assertEqual(stranded.finish(), 130)
        self.nodes = [first, self.launch_at(1)]
        self.finish_job()


class MissedStart(ThreeHosts):
    """Machine 2 has met node 0, and is then cut off until the others have begun their next run."""

    def loop(self, node, options, rank):
        script = ('for RUN in 1 2; do export RUN LANDFALL_RUN_ID=loop.$RUN; "$@"; status=$?; '
                  'echo ended; done; exit $status')
        return self.start(*self.hosts[node].inside, "sh", "-c", script, "sh", LANDFALL, "run",
                          *options.split(), "--node-rank", node, "--rendezvous", "10.0.0.2:7400",
                          "sh", "-c", f"echo member $RUN; {rank}",
                          env={"LANDFALL_TOKEN": "open sesame"})

    def miss_the_start(self, options, rank, sign_of_meeting):
        self.nodes = [self.loop(node, options, rank) for node in (0, 2)]
        wait_for(lambda: re.search(sign_of_meeting, self.hosts[0].run("ss -Htio")), "the meeting")
        self.router.run("nft 'table ip cut { chain c { type filter hook forward priority 0;"
                        " ip saddr 10.2.0.2 drop; ip daddr 10.2.0.2 drop; }; }'")
        self.nodes.append(self.loop(1, options, rank))
        for node in self.nodes[::2]:
            node.await_text("ended")
        # Or the kernels would yet deliver the news of the start.
        self.router.run("nft insert rule ip cut c ip daddr 10.2.0.2 meta l4proto tcp"
                        " reject with tcp reset")
        wait_for(lambda: not self.hosts[0].run("ss -Htn dst 10.2.0.2"), "the resets")
        self.router.run("nft delete table ip cut")
        self.finish_job()
        self.assertIn("has gone on to run loop.2", self.nodes[1].text)
        self.assertNotIn("member 1", self.nodes[1].text)

    def test_keeps_a_node_from_the_next_run(self):
        # Node 0 begins to probe once it has admitted the guest.
        self.miss_the_start("--nodes 3", "[ $RUN = 2 ]", "keepalive")

    def test_keeps_a_spare_from_the_next_run(self):
        self.miss_the_start("--nodes 2 --spare-nodes 1 --max-restarts 1", "true",
                            r"data_segs_in:([2-9]\d|\d{3})")  # Heartbeats.


class LateNode(ThreeHosts):
    def connections(self, node):
        return len(self.hosts[node].run("ss -Htn state established").splitlines())

    def start_node(self, node):
        return self.start(*self.hosts[node].inside, LANDFALL, "run", "--nodes", 3, "--node-rank",
                          node, "--rendezvous", "10.0.0.2:7400", "--startup-timeout", "30s", GATHER,
                          "gather=1", env={"LANDFALL_TOKEN": "open sesame"})

    def reset_only_the_end_of(self, node, starts_meanwhile=False):
        self.nodes = [self.start_node(each) for each in (0, 1)]
        # Node 0 begins to probe once it has admitted the guest.
        wait_for(lambda: "keepalive" in self.hosts[0].run("ss -Htno state established"), "node 1")
        # Only the start may draw that reset, and no earlier probe.
        with self.resets(self.hosts[1 - node], "tcp flags & psh != 0" if starts_meanwhile else ""):
            if starts_meanwhile:
                self.nodes.append(self.start_node(2))
                wait_for(lambda: self.processes("gather_rank"), "the start")
            else:
                wait_for(lambda: not self.connections(node), "the reset")
        if not starts_meanwhile:
            self.nodes.append(self.start_node(2))
        self.finish_job()

    def resets(self, host, match=""):
        return super().resets(host, f"ip saddr != 10.2.0.2 ip daddr != 10.2.0.2 {match}")

    def test_is_awaited_after_a_reset_at_node_0(self):
        self.reset_only_the_end_of(0)

    def test_is_awaited_after_a_reset_at_a_guest(self):
        self.reset_only_the_end_of(1)

    def test_starts_the_job_as_the_start_draws_a_reset(self):
        self.reset_only_the_end_of(0, starts_meanwhile=True)


if __name__ == "__main__":
    main()
