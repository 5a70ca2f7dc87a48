"""A real job on a fabric, with a second card."""

import re

from harness import wait_for
from lab import main
from test_choice import BLOCK, Switches


class DeadCard(Switches):
    def tcp_bytes(self):
        return int(re.search(r"bytes (\d+)", self.hosts[1].run("nft list ruleset"))[1])

    def blocks_take_the_fabric(self):
        """A round sends four blocks from each host."""
        before = self.tcp_bytes()
        self.await_rounds(10)
        return self.tcp_bytes() - before > 30 * BLOCK

    def test_is_replaced_by_the_other_until_it_returns(self):
        self.add_network(1)
        self.hosts[1].run("nft 'table ip t { chain c { type filter hook output priority 0;"
                          " meta l4proto tcp counter; }; }'")
        self.start_job(self.hosts, "10.1.0.1",
                       "--transport fabric --provider tcp --interface e0,e1", BLOCK)
        for _ in range(2):
            wait_for(self.blocks_take_the_fabric, "blocks on the fabric")
            self.switch.run("ip link set p01 nomaster")
            self.await_rounds(20)
            self.assertFalse(self.blocks_take_the_fabric())
            self.switch.run("ip link set p01 master hub0")
        self.stop_job()


if __name__ == "__main__":
    main()
