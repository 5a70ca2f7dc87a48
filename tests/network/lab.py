"""Hosts that are network namespaces, inside a user namespace that vanishes with the test."""

import contextlib
import json
import os
import subprocess
import sys

import harness

SANDBOX = ["unshare", "--map-root-user", "--net"]
TRAFFIC = harness.BIN / "traffic_rank"
UNTIL_STOPPED = 1_000_000_000


class Host:
    def __init__(self):
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.inside = ["nsenter", "--net", "--target", str(self.holder.pid)]
        self.run("ip link set lo up")

    def run(self, *lines):
        return subprocess.run([*self.inside, "sh", "-ec", "\n".join(lines)], check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def plug(self, card, other, other_card, mtu=1500):
        self.run(f"ip link add {card} mtu {mtu} up type veth "
                 f"peer name {other_card} mtu {mtu} netns {other.holder.pid}")
        other.run(f"ip link set {other_card} up")

    def drop(self, hook, rule):
        self.run(f"nft 'add table ip t; add chain ip t c {{ type filter hook {hook} priority 0; }};"
                 f" add rule ip t c meta l4proto udp {rule} drop'")

    def sent(self, card):
        """Bytes and packets, where a train counts as one packet."""
        [link] = json.loads(self.run(f"ip -json -stats link show {card}"))
        return link["stats64"]["tx"]["bytes"], link["stats64"]["tx"]["packets"]


class NetworkTest(harness.LaunchTest):
    def host(self):
        host = Host()
        self.addCleanup(host.holder.communicate)
        return host

    def start_job(self, hosts, rendezvous, options="", block=65536, rounds=UNTIL_STOPPED,
                  program=TRAFFIC):
        """One node for each entry of `hosts`."""
        self.nodes = [
            self.start(*host.inside, harness.LANDFALL, "run", "--nodes", len(hosts), "--node-rank",
                       node, "--rendezvous", f"{rendezvous}:7400", "--heap", "16MiB",
                       *options.split(), "--", program, block, rounds,
                       env={"LANDFALL_TOKEN": "open sesame"})
            for node, host in enumerate(hosts)]

    @contextlib.contextmanager
    def resets(self, host, match=""):
        """The host's firewall answers TCP with resets."""
        host.run("nft 'table ip cut { chain in { type filter hook input priority 0;"
                 f" {match} meta l4proto tcp reject with tcp reset; }}; }}'")
        yield
        host.run("nft delete table ip cut")

    def await_rounds(self, count=5):
        self.nodes[0].await_text("round", self.nodes[0].text.count("round") + count)

    def finish_job(self):
        for node in self.nodes:
            self.succeeds(node)

    def all_fail(self):
        for node in self.nodes:
            self.assertNotEqual(node.finish(), 0, node.text)

    def stop_job(self):
        self.await_rounds()
        (self.folder / "stop").touch()
        self.finish_job()

    def packet_size(self, host, card="e0"):
        """The mean, over the next rounds."""
        before = host.sent(card)
        self.await_rounds(20)
        size, packets = (now - then for now, then in zip(host.sent(card), before))
        return size / packets


def main(needs_root=False):
    if "IN_SANDBOX" in os.environ:
        harness.main()
    sandbox = ["unshare", "--net"] if needs_root else SANDBOX
    if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
        print("this user may not make network namespaces")
        sys.exit(1 if os.environ.get("CI") == "true" else harness.SKIPPED)
    environment = {**os.environ, "IN_SANDBOX": "", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    os.execvpe(sandbox[0], [*sandbox, sys.executable, "-B", *sys.argv], environment)
