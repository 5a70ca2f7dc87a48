"""A job keeps to its own cards and addresses, and keeps its cards apart."""

from harness import wait_for
from lab import main
from test_choice import BLOCK, Switches


class CardTest(Switches):
    def start_on(self, options, hosts=None):
        self.start_job(hosts or self.hosts, self.FIRST, options, BLOCK)
        self.await_rounds()

    def addresses_in_use(self, kinds):
        lines = self.hosts[1].run(f"ss -Han {kinds}").splitlines()
        return {line.split()[-2].rpartition(":")[0].split("%")[0].strip("[]") for line in lines}

    def count_datagrams(self, match):
        self.hosts[1].run("nft 'table inet t { chain c { type filter hook postrouting priority 0;"
                          f" {match} meta l4proto udp counter; }}; }}'")

    def expect_none_counted(self):
        self.assertIn("packets 0 ", self.hosts[1].run("nft list ruleset"))


class OwnCards(CardTest):
    FAMILY = "ip"

    def test_a_job_listens_on_no_other(self):
        self.add_network(1)
        self.add_network(2)
        self.start_on("--interface e1,e2", [self.hosts[0], self.hosts[1], self.hosts[1]])
        addresses = self.addresses_in_use("-u")
        self.stop_job()
        self.assertEqual(addresses, {self.ADDRESS.format(card, 2) for card in (1, 2)})

    def test_the_default_route_gets_nothing_of_the_only_one(self):
        self.add_network(1)
        self.hosts[1].run("sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1",
                          f"ip route add default via {self.ADDRESS.format(0, 99)}")
        self.count_datagrams("oifname e0")
        self.start_on("--interface e1")
        self.hosts[1].run("ip link set e1 down")
        self.all_fail()
        self.expect_none_counted()

    def test_two_on_one_subnet_are_kept_apart_whatever_their_metrics(self):
        self.add_network(1, subnet=0)
        for node, host in enumerate(self.hosts):
            address = f"{self.ADDRESS.format(0, 11 + node)}{self.PREFIX}"
            host.run("sysctl -qw net.ipv4.conf.all.rp_filter=2",
                     f"ip address change {address} dev e1 metric 999")
        self.count_datagrams(f"oifname e0 {self.FAMILY} saddr {self.ADDRESS.format(0, 12)}")
        self.run_job("--interface e0,e1")
        self.expect_none_counted()

    def test_one_that_is_stuck_fills_only_its_own_sockets(self):
        def has_full_socket():
            # The kernel grants twice what was asked for.
            return any(int(line.split()[2]) >= 2 * 16384
                       for line in self.hosts[1].run("ss -Huan").splitlines())

        self.add_network(1)
        for host in self.hosts:
            host.run("nft 'table inet f { chain c { type filter hook input priority 0;"
                     " udp sport != 9000-9099 drop; }; }'")
        self.start_on("--interface e0,e1 --port 9000 --socket-buffer 16KiB")
        self.hosts[1].run("tc qdisc add dev e1 root tbf rate 8bit burst 2k limit 10m")
        wait_for(has_full_socket, "the card's queue to fill a socket")
        self.await_rounds(20)
        self.stop_job()


class OwnCardsOfIpv6(OwnCards):
    ADDRESS, PREFIX, FAMILY = "fd0{}::{}", "/64 nodad", "ip6"
    FIRST = "[fd00::1]"


class TemporaryAddress(CardTest):
    ADDRESS, PREFIX = "fd0{}::{}", "/64 nodad"
    FIRST = "[fd00::1]"

    def test_is_used_neither_for_data_nor_by_the_launcher(self):
        host = self.hosts[1]
        host.run("sysctl -qw net.ipv6.conf.e0.use_tempaddr=2 net.ipv6.conf.e0.accept_dad=0",
                 "ip address change fd00::2/64 dev e0 nodad mngtmpaddr")
        wait_for(lambda: "src fd00::2 " not in host.run("ip route get fd00::1"),
                 "a temporary address")
        self.start_on("")
        addresses = self.addresses_in_use("-tu src [fd00::/64]")
        self.stop_job()
        self.assertEqual(addresses, {"fd00::2"})


if __name__ == "__main__":
    main()
