"""Real jobs that tell switches their class, and that follow the switches' marks."""

import os
import re
import sys

from harness import BIN, PATIENCE, wait_for
from lab import NetworkTest, main

BLOCK = 2 << 20


class Pair(NetworkTest):
    FAMILY = "ip"
    MARK = "ip ecn set ce"
    ADDRESSES = ("10.1.0.1/24", "10.1.0.2/24")
    RENDEZVOUS = "10.1.0.1"

    def setUp(self):
        super().setUp()
        self.hosts = [self.host(), self.host()]
        self.connect()
        for host, address in zip(self.hosts, self.ADDRESSES):
            host.run(f"ip address add {address} dev e0")

    def connect(self):
        self.hosts[0].plug("e0", self.hosts[1], "e0", mtu=9000)

    def on_arrival(self, *rules):
        self.hosts[1].run("nft 'table inet t { chain c { type filter hook prerouting priority 0; "
                          + "".join(f"meta l4proto udp {rule}; " for rule in rules) + "}; }'")

    def counted(self, unit):
        rules = self.hosts[1].run("nft list table inet t")
        return [int(count) for count in re.findall(rf"{unit} (\d+)", rules)]


class Ipv6:
    FAMILY = "ip6"
    MARK = "@nh,0,16 set 0x6030"  # With nftables 1.0.6, "ip6 ecn set ce" has left no mark.
    ADDRESSES = ("fd00::1/64 nodad", "fd00::2/64 nodad")
    RENDEZVOUS = "[fd00::1]"


class Dscp(Pair):
    def test_is_on_all_datagrams(self):
        self.on_arrival(f"{self.FAMILY} dscp 26 {self.FAMILY} ecn ect0 counter accept", "counter")
        self.start_job(self.hosts, self.RENDEZVOUS, "--dscp 26", rounds=20)
        self.finish_job()
        classed, others = self.counted("packets")
        self.assertGreater(classed, 20)
        self.assertEqual(others, 0)


class Marks(Pair):
    LEAST_ROOM = 32 << 10
    BYTES_A_MICROSECOND = 125

    def connect(self):
        """The queue is in a switch, so that node 0's card sees a train as it is sent."""
        switch = self.host()
        switch.run("ip link add name hub mtu 9000 up type bridge")
        for node, host in enumerate(self.hosts):
            host.plug("e0", switch, f"port{node}", mtu=9000)
            switch.run(f"ip link set port{node} master hub")
        switch.run("tc qdisc add dev port1 root tbf rate 1gbit burst 128k limit 16m")

    def share_of_long_trains(self):
        """Of the bytes that the next rounds bring. A third of all are replies to gets."""
        before = self.counted("bytes")
        self.await_rounds(3)
        whole, in_long = (now - then for now, then in zip(self.counted("bytes"), before))
        return in_long / whole

    def watch_port(self, rounds):
        """Node 1's room, what a round trip carries to it, and the most that node 0 then has out."""
        inside = os.readlink(f"/proc/{self.hosts[1].holder.pid}/ns/net")
        [engine] = [pid for pid in self.processes("landfall-engine")
                    if os.readlink(f"/proc/{pid}/ns/net") == inside]
        puts = rounds * 2 * BLOCK
        seen = self.hosts[0].run(f"timeout {PATIENCE} {BIN}/watch_port {engine} {puts}")
        room, round_trip, most_out = map(int, seen.split())
        return room, round_trip * self.BYTES_A_MICROSECOND, most_out

    def test_limit_what_is_on_its_way_until_they_end(self):
        self.on_arrival("counter", "meta length gt 40000 counter")
        self.start_job(self.hosts, self.RENDEZVOUS, "--network none", block=BLOCK)
        wait_for(lambda: self.share_of_long_trains() > 0.75, "long trains")
        _, on_wire, _ = self.watch_port(0)  # The least round trip only falls.
        self.hosts[1].run("nft 'table inet marks { chain c { type filter hook input priority 0;"
                          f" {self.FAMILY} ecn ect0 {self.MARK}; }}; }}'")
        wait_for(lambda: self.watch_port(0)[0] == self.LEAST_ROOM, "the least room")
        self.await_rounds(2)  # The sender has then heard of it.
        room, _, most_out = self.watch_port(3)
        self.assertEqual(room, self.LEAST_ROOM)
        # A train is half a share, and may leave while less than a share is out.
        self.assertLessEqual(most_out, 1.5 * (room + on_wire))
        # That round trip is the library's own word. Without marks a megabyte is out.
        self.assertLess(most_out, BLOCK // 8)
        self.assertGreater(most_out, 0)
        self.hosts[1].run("nft delete table inet marks")
        wait_for(lambda: self.share_of_long_trains() > 0.75, "long trains again")
        self.stop_job()


class DscpOfIpv6(Ipv6, Dscp):
    pass


class MarksOfIpv6(Ipv6, Marks):
    pass


if __name__ == "__main__":
    # In a user namespace, nftables may not change a packet.
    main(needs_root=sys.argv[-1].startswith("Marks"))
