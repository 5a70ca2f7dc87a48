"""Real jobs with --transport fabric: over tcp, or over verbs in the guest of soft-roce."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import harness
import lab
from harness import BIN, LANDFALL, STEPPER, wait_for

PROVIDER = os.environ["LANDFALL_PROVIDER"]
IS_VERBS = PROVIDER == "verbs"
CARDS = ["link0", "link1"] if IS_VERBS else ["lo", "lo"]
FABRIC = f"--transport fabric --provider {PROVIDER}"
ONE_CARD = f"{FABRIC} --interface {CARDS[0]}"


def shell(*lines):
    subprocess.run(["sh", "-ec", "\n".join(lines)], check=True)


class FabricTest(harness.LaunchTest):
    def setUp(self):
        super().setUp()
        shell("ip link set lo up")

    def all_fail(self, nodes, pattern):
        for node in nodes:
            self.assertNotEqual(node.finish(), 0, node.text)
            self.assertRegex(node.text, "job failed: .*" + pattern)


class StartUp(FabricTest):
    def test_names_a_missing_provider_and_those_that_there_are(self):
        job = self.launch(f"--nodes 2 --transport fabric --provider absent --interface {CARDS[0]}",
                          STEPPER, 1)
        self.fails(job, "libfabric has no provider 'absent'", f" {PROVIDER}")

    def test_names_a_library_that_does_not_load(self):
        (self.folder / "libfabric.so.1").touch()
        broken = {"LD_LIBRARY_PATH": str(self.folder)}
        self.fails(self.launch(f"--nodes 2 {ONE_CARD}", STEPPER, 1, env=broken),
                   "cannot load libfabric")
        self.succeeds(self.launch("--nodes 2", STEPPER, 1, env=broken))

    def test_says_which_provider_it_has_chosen(self):
        job = self.launch(f"--nodes 2 --transport fabric --interface {CARDS[0]}", STEPPER, 1)
        self.assertRegex(self.succeeds(job), f"libfabric's first provider .*, {PROVIDER}")

    def test_refuses_settings_that_would_leave_data_on_udp(self):
        self.fails(self.launch(f"--nodes 2 {ONE_CARD} --driver ranks", STEPPER, 1),
                   "leave out --driver ranks")
        self.fails(self.launch(f"--nodes 2 --provider {PROVIDER}", STEPPER, 1),
                   "--provider needs --transport fabric")
        self.all_fail([self.launch_node(0, "--nodes 2", STEPPER, 1),
                       self.launch_node(1, f"--nodes 2 {FABRIC}", STEPPER, 1)],
                      "node 1 has --transport fabric, but node 0 has udp")


class OtherCards(FabricTest):
    """other_card.cpp has these cards."""

    def launch_on(self, card, size="--nodes 2", steps=3):
        return self.launch(f"{size} --transport fabric --provider {card} --interface lo",
                           STEPPER, steps,
                           env={"LD_LIBRARY_PATH": str(BIN / "other_card"), "OTHER_CARD": card})

    def test_one_that_takes_no_write_fails_the_start(self):
        causes = {"refusing": "Function not implemented", "busy": "it did not take one",
                  "losing": "it took one, which did not land"}
        for card, job in [(card, self.launch_on(card)) for card in causes]:
            self.fails(job, f"cannot write with libfabric's {card}", causes[card])

    def test_get_the_settings_that_they_need(self):
        self.succeeds(self.launch_on("fussy"))

    def test_a_lane_is_not_stuck_while_it_connects_to_many_peers(self):
        self.succeeds(self.launch_on("slow", "--nodes 13 --lanes 1", steps=1))


class VerbsStartUp(FabricTest):
    def launch_with_locked_memory(self, kib):
        return self.start("prlimit", f"--memlock={kib << 10}",
                          "setpriv", "--bounding-set=-ipc_lock",
                          LANDFALL, "run", "--nodes", 12, "--lanes", 1, "--heap", "4MiB",
                          *ONE_CARD.split(), "--", STEPPER, 1)

    def test_says_how_much_locked_memory_is_enough(self):
        job = self.launch_with_locked_memory(1024)
        self.fails(job, "raise ulimit -l, which is 1024")
        needed = int(re.search(r"needs (\d+) KiB of locked memory", job.text)[1])
        self.succeeds(self.launch_with_locked_memory(needed))

    def test_refuses_nodes_with_different_providers(self):
        options = "--nodes 2 --transport fabric --interface link0 --provider "
        self.all_fail([self.launch_node(node, options + provider, STEPPER, 1)
                       for node, provider in enumerate(["verbs", "tcp"])],
                      "provider verbs;ofi_rxm, but node 1 has tcp")


class Engines(FabricTest):
    def start_traffic(self):
        job = self.launch(f"--nodes 2 --ranks-per-node 2 --silence 1h {ONE_CARD}", lab.TRAFFIC,
                          65536, lab.UNTIL_STOPPED)
        job.await_text("round", 5)
        return job

    def stop_traffic(self, job):
        (self.folder / "stop").touch()
        self.succeeds(job)

    def test_alone_load_libfabric_and_still_ignore_signals(self):
        job = self.start_traffic()
        engines = self.processes("landfall-engine")
        self.assertCountEqual([pid for pid in self.processes()
                               if "libfabric" in Path(f"/proc/{pid}/maps").read_text()], engines)
        for number in (signal.SIGINT, signal.SIGTERM):
            os.kill(engines[0], number)
        job.await_text("round", job.text.count("round") + 5)
        self.stop_traffic(job)

    def test_sleep_while_idle(self):
        job = self.start_traffic()
        [rank] = self.processes("traffic_rank", rank=3)
        os.kill(rank, signal.SIGSTOP)
        threads = [f"{pid}/task/{thread}" for pid in self.processes("landfall-engine")
                   for thread in os.listdir(f"/proc/{pid}/task")]
        wait_for(lambda: all(harness.status_of(thread, "State") == "S" for thread in 20 * threads),
                 "all threads of the engines to sleep")
        os.kill(rank, signal.SIGCONT)
        self.stop_traffic(job)


class Brinewave(FabricTest):
    def start_sea(self, options):
        return self.launch(f"--nodes 3 --ranks-per-node 2 --max-restarts 1 {options}",
                           BIN / "brinewave", "--steps", 200, "--checkpoint-every", 10,
                           "--no-picture", "--json")

    def hash_of(self, job):
        return json.loads(re.search("^{.*", self.succeeds(job), re.MULTILINE)[0])["field_hash"]

    def test_ends_with_the_same_hash_as_on_udp_also_after_a_restart(self):
        on_udp, on_fabric = self.start_sea(""), self.start_sea(ONE_CARD)
        wanted = self.hash_of(on_udp)
        self.assertEqual(self.hash_of(on_fabric), wanted)

        # With this delay, the steps after the first checkpoint take several seconds.
        job = self.start_sea(f"{ONE_CARD} --network delay=5ms --checkpoint-dir saved")
        wait_for(lambda: any("record" in names for _, _, names in os.walk(self.folder / "saved")),
                 "a checkpoint")
        os.kill(self.processes("landfall-engine", node=1)[0], signal.SIGKILL)
        self.assertEqual(self.hash_of(job), wanted)
        self.assertRegex(job.text, "restart 1 of 1 from step [1-9]")


class LinkTest(FabricTest):
    """Two nodes, whose fabric can be cut while their datagrams pass."""

    def start_nodes(self, options=""):
        if IS_VERBS:
            # Before the traffic starts, since a new qdisc may refuse a packet.
            shell("tc qdisc replace dev link0 root netem")
        self.addCleanup(self.heal)
        self.nodes = [
            self.launch_node(node, f"--nodes 2 --lanes 1 --port {self.port + 8} {FABRIC} "
                             f"--interface {card} {options}", lab.TRAFFIC, 1 << 20,
                             lab.UNTIL_STOPPED)
            for node, card in enumerate(CARDS)]

    def await_rounds(self):
        self.nodes[0].await_text("round", self.nodes[0].text.count("round") + 5)

    def cut(self):
        if IS_VERBS:
            return shell("tc qdisc change dev link0 root netem loss 100%")
        self.filter("drop")

    def filter(self, verdict):
        ports = f"{self.port + 8}-{self.port + 16}"
        shell("nft 'flush ruleset; table ip t { chain c { type filter hook input priority 0;"
              f" tcp flags rst accept; tcp dport {ports} {verdict}; tcp sport {ports} {verdict};"
              " }; }'")

    def heal(self):
        shell("tc qdisc change dev link0 root netem loss 0%" if IS_VERBS else "nft flush ruleset")

    def expect_success(self):
        self.await_rounds()
        (self.folder / "stop").touch()
        for node in self.nodes:
            self.succeeds(node)

    def expect_errors_within_5_s(self, pattern):
        began = time.monotonic()
        for node in self.nodes:
            node.await_text("on the fabric")
        self.assertLess(time.monotonic() - began, 5)
        self.all_fail(self.nodes, pattern)


class DeadPort(LinkTest):
    def test_is_an_error_although_heartbeats_pass(self):
        self.start_nodes()
        self.await_rounds()
        self.cut()
        self.expect_errors_within_5_s("has not answered node . on the fabric")


class DeadPortWithoutRenewals(LinkTest):
    def test_takes_a_detour_though_there_is_one_card(self):
        self.start_nodes()
        self.await_rounds()
        self.cut()
        self.expect_success()


class ShortCut(LinkTest):
    def test_of_2_s_is_harmless(self):
        self.start_nodes()
        self.await_rounds()
        self.cut()
        time.sleep(2)
        self.heal()
        self.expect_success()


class CutsInTurn(LinkTest):
    def test_are_harmless_though_tcp_tries_again_only_within_them(self):
        """It does so after 3, 6.2 and 12.6 s. All times are tripled, to suit a busy machine."""
        self.start_nodes("--silence 9s")
        self.await_rounds()
        for cut, respite in (3.3, 2.5), (6, 0):
            self.cut()
            time.sleep(cut)
            self.heal()
            time.sleep(respite)
        self.expect_success()


class QuickCutsInTurn(LinkTest):
    """It counts on free cores in each respite, so it is not in CTest."""

    def test_are_harmless(self):
        self.start_nodes()
        self.await_rounds()
        for _ in range(5):
            self.cut()
            time.sleep(2)
            self.heal()
            time.sleep(0.6)
        self.expect_success()


class StuckConnections(LinkTest):
    """As if TCP had backed off for ever: only new connections pass."""

    def test_are_replaced_again_and_again(self):
        self.start_nodes()
        shell("nft 'table ip t { chain c { type filter hook input priority 0; }; }'")
        for _ in range(3):
            self.await_rounds()
            flows = subprocess.check_output(
                ["ss", "-Hnt", "state", "established",
                 f"dport >= :{self.port + 8} and dport <= :{self.port + 16}"], text=True)
            ports = ",".join(line.split()[2].rpartition(":")[2] for line in flows.splitlines())
            shell(*(f"nft 'add rule ip t c tcp {end} {{ {ports} }} drop'"
                    for end in ("sport", "dport")))
        self.expect_success()


class BrokenConnections(LinkTest):
    def test_are_replaced_after_a_reset_amid_the_traffic(self):
        self.start_nodes()
        for _ in range(3):
            self.await_rounds()
            shell("nft 'flush ruleset; table ip t { chain c { type filter hook input priority 0;"
                  f" tcp sport != {self.port} tcp dport != {self.port} ip length > 1000"
                  " limit rate 1/day burst 1 packets counter reject with tcp reset; }; }'")
            wait_for(lambda: "packets 0" not in subprocess.getoutput("nft list ruleset"), "a reset")
        self.expect_success()

    def test_are_an_error_if_the_new_ones_are_reset_too(self):
        self.start_nodes()
        self.await_rounds()
        self.filter("ip length > 1000 reject with tcp reset")
        self.expect_errors_within_5_s("on the fabric")

    def test_are_replaced_where_large_packets_vanish(self):
        self.start_nodes()
        self.await_rounds()
        self.addCleanup(shell, "ip link set lo gso_max_segs 65535")
        shell("ip link set lo gso_max_segs 1")
        self.filter("ip length > 1280 drop")
        self.expect_success()


class FailedWrite(LinkTest):
    def test_is_named(self):
        if IS_VERBS:
            self.start_nodes()
            self.await_rounds()
            self.addCleanup(shell, "ip link set link0 up")
            shell("ip link set link0 down")
            return self.expect_success()  # By a detour.
        # tcp reports only a write that the kernel has yet to take. So that takes less than the
        # first block, which draws the reset.
        shell("sysctl -qw net.ipv4.tcp_wmem='4096 4096 4096'",
              "ip link set lo mtu 1500 gso_max_segs 1")
        self.filter("ip length > 1000 reject with tcp reset")
        self.start_nodes()
        self.nodes[0].await_text("2 ranks on 2 nodes")
        self.expect_errors_within_5_s(r"a write from node . to node .* failed on the fabric: \w")


if __name__ == "__main__":
    harness.main() if IS_VERBS else lab.main()
