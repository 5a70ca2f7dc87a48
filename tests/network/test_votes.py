"""Real jobs whose votes are lost though nobody needs them, or are only slow."""

import contextlib
import os
import re
import signal
import time

from harness import BIN, LANDFALL, environment_of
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

    def test_needs_no_link_for_a_sum_that_it_has_passed_on(self):
        self.start_job(self.hosts, self.FIRST, "--radix 2", "passed", program=BIN / "voting_rank")
        self.nodes[2].await_text("ready")
        self.hosts[1].drop("input", "ip saddr 10.0.0.1")
        (self.folder / "go").touch()
        for starter in (0, 2):
            self.nodes[starter].await_text("mismatch")
        time.sleep(6)
        self.hosts[1].run("nft flush ruleset")
        time.sleep(0.5)
        (self.folder / "stop").touch()
        self.finish_job()


class ReturnedHalo(Votes):
    def return_behind_dead_link(self, deaf):
        self.start_voting("halo")
        self.hosts[deaf].drop("input", f"ip saddr 10.0.0.{2 - deaf}")
        (self.folder / "go").touch()
        self.nodes[0].await_text("returned")

    def test_needs_no_link_for_its_last_acknowledgment(self):
        self.return_behind_dead_link(0)
        self.nodes[1].await_text("returned")
        time.sleep(6)
        self.hosts[0].run("nft flush ruleset")
        (self.folder / "stop").touch()
        self.finish_job()

    def test_needs_it_for_a_block_that_the_neighbour_lacks(self):
        self.return_behind_dead_link(1)
        for node in self.nodes:
            self.assertNotEqual(node.finish(), 0, node.text)
        self.assertRegex(self.nodes[1].text, "halo step 1 failed: .*has not answered")


class LateEcho(Votes):
    """Node 2 falls silent. The engine of node 1 is paused from just before the alarm, and wakes as
    the verdict is due. Each of the times has its own job."""

    WAKES = (4.60, 4.61, 4.62, 4.63, 4.64, 4.65)

    def start_pair(self, port):
        return [self.start(*host.inside, LANDFALL, "run", "--nodes", 3, "--node-rank", node,
                           "--rendezvous", f"{self.FIRST}:{port}", "--heap", "16MiB", "--grace",
                           "20s", "--network", "none", "--", BIN / "voting_rank", "pair",
                           env={"LANDFALL_TOKEN": "open sesame"})
                for node, host in enumerate(self.hosts)]

    def processes_of(self, node, name=None):
        return [pid for pid in self.processes(name)
                if environment_of(pid).get("LAUNCH_LOG") == str(node.log)]

    @staticmethod
    def send(pids, number, when=0):
        time.sleep(max(0, when - time.monotonic()))
        for pid in pids:
            os.kill(pid, number)

    def test_puts_no_error_off(self):
        jobs = [self.start_pair(7400 + 100 * index) for index in range(len(self.WAKES))]
        for node in sum(jobs, []):
            node.await_text("ready")
        victims = [pid for job in jobs for pid in self.processes_of(job[2])]
        engines = [self.processes_of(job[1], "landfall-engine") for job in jobs]
        self.assertEqual([len(each) for each in engines], [1] * len(jobs))
        self.send(victims, signal.SIGSTOP, time.monotonic() + 1)
        fault = time.monotonic()
        self.send(sum(engines, []), signal.SIGSTOP, fault + 2.95)
        for engine, wake in zip(engines, self.WAKES):
            with contextlib.suppress(ProcessLookupError):  # Its rank ends it at the deadline.
                self.send(engine, signal.SIGCONT, fault + wake)
        survivors = [node for job in jobs for node in job[:2]]
        for node in survivors:
            node.await_text("failed at")
        (self.folder / "stop").touch()
        for pid in victims:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.await_end_of_all()
        for node in survivors:
            error = float(re.search(r"failed at (\S+)", node.text)[1])
            self.assertLess(error - fault, 5, node.text)


class SlowLeaver(Votes):
    def test_is_not_missed_while_its_votes_are_on_their_way(self):
        self.start_voting("leaver")
        self.switch.run("tc qdisc add dev p00 root tbf rate 300kbit burst 3000 limit 30000")
        (self.folder / "go").touch()
        self.finish_job()


if __name__ == "__main__":
    main()
