"""Real jobs whose votes are lost though nobody needs them, or are only slow."""

import time

from harness import BIN
from lab import main
from test_choice import Switches


class Votes(Switches):
    def start_voting(self, mode):
        self.start_job(self.hosts, self.FIRST, block=mode, program=BIN / "voting_rank")
        for node in self.nodes[:2]:
            node.await_text("ready")


class DroppedPlan(Votes):
    def drop_behind_dead_link(self):
        self.start_voting("dropped")
        self.hosts[0].drop("input", "ip saddr 10.0.0.2")
        (self.folder / "go").touch()
        self.nodes[1].await_text("mismatch")
        time.sleep(6)

    def test_needs_no_link_once_its_starter_has_the_mismatch(self):
        self.drop_behind_dead_link()
        self.hosts[0].run("nft flush ruleset")
        (self.folder / "stop").touch()
        self.finish_job()

    def test_leaves_the_next_call_its_own_time_to_wait_for_the_link(self):
        self.drop_behind_dead_link()
        (self.folder / "stop").touch()
        time.sleep(0.4)
        self.hosts[0].run("nft flush ruleset")
        self.finish_job()


class SlowLeaver(Votes):
    def test_is_not_missed_while_its_votes_are_on_their_way(self):
        self.start_voting("leaver")
        self.switch.run("tc qdisc add dev p00 root tbf rate 300kbit burst 3000 limit 30000")
        (self.folder / "go").touch()
        self.finish_job()


if __name__ == "__main__":
    main()
