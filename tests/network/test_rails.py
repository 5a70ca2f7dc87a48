"""Real jobs whose cards and paths fail apart."""

from harness import wait_for
from lab import main
from test_choice import BLOCK, Switches


class Rails(Switches):
    """With a lane's blocks. A silence of 3 s would end the job."""

    DRIVER, OPTIONS = "lanes", "--port 9000"

    def setUp(self):
        super().setUp()
        self.add_network(1)
        for host in self.hosts:
            host.inside += ["env", f"LANDFALL_DRIVER={self.DRIVER}"]
        if self.OPTIONS:
            self.hosts[0].drop("input", "udp sport != 9000-9099")
        self.start_job(self.hosts, self.FIRST, f"--interface e0,e1 {self.OPTIONS}", BLOCK)
        self.await_rounds()

    def await_blocks_on(self, card):
        """A round sends four blocks from each host, and heartbeats and padding are much less."""
        def carries():
            before = [self.hosts[1].sent(each)[0] for each in (card, "e0", "e1")]
            self.await_rounds(10)
            own, *both = (self.hosts[1].sent(each)[0] - then
                          for each, then in zip((card, "e0", "e1"), before))
            return 4 * own > sum(both)
        wait_for(carries, f"blocks on {card}")

    def reload_card(self):
        """It returns as it was, but for its index."""
        host = self.hosts[1]
        hardware = host.run("ip -brief link show e1").split()[2]
        host.run("ip link delete e1")
        host.plug("e1", self.switch, "p11")
        host.run(f"ip link set e1 address {hardware}",
                 f"ip address add {self.ADDRESS.format(1, 2)}{self.PREFIX} dev e1")
        self.switch.run("ip link set p11 master hub1")

    def test_each_card_may_die_and_is_used_again(self):
        self.switch.run("ip link set p11 nomaster")
        self.await_rounds(20)
        self.reload_card()
        self.await_blocks_on("e1")
        self.hosts[1].drop("output", "oifname e0")
        self.await_rounds(20)
        self.hosts[1].run("nft flush ruleset")
        self.await_blocks_on("e0")
        self.hosts[2].run("ip link set e1 down")
        self.await_rounds(20)
        self.stop_job()


class RailsOfRanks(Rails):
    DRIVER, OPTIONS = "ranks", ""
    ADDRESS, PREFIX = "fd0{}::{}", "/64 nodad"
    FIRST = "[fd00::1]"


class RoutedRail(Switches):
    """The cards named `far` reach each other through a router. The default route takes e2."""

    FAR, FAMILY, EVERY_FAR = "10.9.{}.{}", "-4", "10.9.0.0/16"
    FIRST = "10.2.0.1"

    def setUp(self):
        super().setUp()
        self.add_network(2)
        self.switch.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
                        " net.ipv6.conf.default.accept_dad=0")
        for node, host in enumerate(self.hosts):
            host.plug("far", self.switch, f"r{node}")
            self.switch.run(f"ip address add {self.FAR.format(node, 1)}{self.PREFIX} dev r{node}")
            host.run("sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1",
                     f"ip address add {self.FAR.format(node, 2)}{self.PREFIX} dev far",
                     f"ip route add default via {self.ADDRESS.format(2, 99)}",
                     "nft 'table inet t { chain c { type filter hook postrouting priority 0;"
                     " oifname e2 meta l4proto udp counter; }; }'")

    def lose(self, card):
        self.start_job(self.hosts, self.FIRST, "--interface e0,far", BLOCK)
        self.await_rounds()
        self.hosts[1].run(f"ip link set {card} down")
        self.await_rounds(20)
        self.stop_job()
        for host in self.hosts:
            self.assertIn("packets 0 ", host.run("nft list ruleset"))

    def test_the_default_route_gets_nothing_of_a_routed_card_that_is_down(self):
        for node, host in enumerate(self.hosts):
            host.run(f"ip route add {self.EVERY_FAR} via {self.FAR.format(node, 1)}")
        self.lose("far")

    def test_a_card_with_only_policy_routes_takes_over(self):
        for node, host in enumerate(self.hosts):
            host.run(f"ip route add default via {self.FAR.format(node, 1)} table 9",
                     f"ip {self.FAMILY} rule add from {self.FAR.format(node, 2)} table 9")
        self.lose("e0")


class RoutedRailOfIpv6(RoutedRail):
    ADDRESS, PREFIX = "fd0{}::{}", "/64 nodad"
    FAR, FAMILY, EVERY_FAR = "fd09:{}::{}", "-6", "fd09::/16"
    FIRST = "[fd02::1]"


class OneCard(Switches):
    def test_a_dead_path_is_left_for_another_source_port(self):
        self.start_job(self.hosts, self.FIRST, "--port 9000", BLOCK)
        self.await_rounds()
        for host in self.hosts:
            host.drop("input", "udp sport 9000-9099")
        # The first port is the control thread's. Two nodes send it so much in the time of a lease.
        self.hosts[0].run("nft 'add rule ip t c udp dport 9000 udp length > 150 counter'")
        wait_for(lambda: self.await_rounds(1) or self.heartbeats() > 80, "heartbeats")
        self.stop_job()

    def heartbeats(self):
        return int(self.hosts[0].run("nft list ruleset").split("packets ")[1].split()[0])

    def test_the_error_names_a_refusal_by_the_own_kernel(self):
        self.start_job(self.hosts, self.FIRST, block=BLOCK)
        self.await_rounds()
        self.hosts[1].drop("output", "")
        self.all_fail()
        self.assertRegex(self.nodes[1].text,
                         "kernel of node 1 refuses datagrams for node [02] on e0: .*firewall")
        self.assertNotIn("kernel of node 0", self.nodes[0].text)


if __name__ == "__main__":
    main()
