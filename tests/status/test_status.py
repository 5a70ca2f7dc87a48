"""`landfall status` on running jobs. Each test has a network namespace, and sees only its own."""

import json
import os
import signal
import subprocess

from harness import BIN, LANDFALL, PATIENCE, wait_for
from lab import NetworkTest, main

RANK = BIN / "watched_rank"


def status(*options, inside=()):
    return subprocess.run([*inside, LANDFALL, "status", *options], capture_output=True, text=True,
                          timeout=PATIENCE)


class StatusTest(NetworkTest):
    def setUp(self):
        subprocess.run("PATH=$PATH:/usr/sbin:/sbin ip link set lo up", shell=True, check=True)
        super().setUp()

    def await_status(self, condition, inside=()):
        """Returns the first answer that meets the condition."""
        jobs = []

        def is_met():
            jobs[:] = json.loads(status("--json", inside=inside).stdout)["jobs"]
            return any(map(condition, jobs))

        try:
            wait_for(is_met, "the status")
        except AssertionError:
            self.fail(status(inside=inside).stdout + "".join(each.text for each in self.started))
        return next(filter(condition, jobs))

    def run_here(self, options, *arguments, **keywords):
        job = self.launch(f"--heap 1MiB {options}", RANK, *(arguments or (1024, 200)), **keywords)
        job.await_text("stepping")
        return job

    def run_on_hosts(self, count, options, *arguments):
        """Host i is called hi, and its card ei leads to port pi of `self.switch`."""
        self.switch = self.host()
        self.switch.run("ip link add name sw up type bridge")
        self.hosts = [self.host() for _ in range(count)]
        for node, host in enumerate(self.hosts):
            host.plug(f"e{node}", self.switch, f"p{node}")
            host.run(f"ip address add 10.0.0.{node + 1}/24 dev e{node}")
            self.switch.run(f"ip link set p{node} master sw")
        self.prepare_hosts()
        self.nodes = [
            self.start(*host.inside, "unshare", "--uts", "sh", "-c", f'hostname h{node}; exec "$@"',
                       "-", LANDFALL, "run", "--nodes", count, "--node-rank", node, "--rendezvous",
                       "10.0.0.1:7400", "--heap", "1MiB", *options.format(node).split(), "--", RANK,
                       *arguments, env={"LANDFALL_TOKEN": "open sesame"})
            for node, host in enumerate(self.hosts)]
        self.nodes[0].await_text("stepping")

    def prepare_hosts(self):
        pass

    def stop(self, *jobs):
        (self.folder / "stop").touch()
        for job in jobs:
            self.succeeds(job)


def all_answer(job):
    return all(node["answered"] for node in job["nodes"])


class Running(StatusTest):
    def test_without_a_job_it_says_so(self):
        for options, output in [((), ""), (("--json",), '{"jobs":[]}\n')]:
            run = status(*options)
            self.assertEqual((run.returncode, run.stdout), (1, output))
            self.assertIn("no job of this user", run.stderr)

    def test_any_machine_shows_the_whole_job_by_its_hosts_and_cards(self):
        self.run_on_hosts(3, "--ranks-per-node 2", 4096, 200)
        for asked, host in enumerate(self.hosts):
            job = self.await_status(lambda job: all_answer(job) and job["steps"] > 30 and all(
                node["cards"][0]["queue_ms"] is not None for node in job["nodes"]), host.inside)
            self.assertEqual((job["asked_node"], job["program"]), (asked, "watched_rank"))
            self.assertEqual(
                [(node["host"], node["ranks"], card["card"], card["address"])
                 for node in job["nodes"] for card in node["cards"]],
                [(f"h{n}", [2 * n, 2 * n + 1], f"e{n}", f"10.0.0.{n + 1}") for n in range(3)])
            [steps] = [row for row in job["operations"] if row["operation"] == "alltoall"]
            self.assertTrue(steps["steps_per_second"] > 0 < steps["p50_ms"] <= steps["p99_ms"])
            links = job["nodes"][0]["cards"][0]["links"]
            self.assertCountEqual([link["to_node"] for link in links], [1, 2])
            for link in links:
                self.assertTrue(link["sent_bits_per_second"] > 0 < link["received_bits_per_second"])
        self.assertRegex(status(inside=self.hosts[1].inside).stdout, r"\n +1 +h1 +\d+% +e1 .*bit/s")
        self.stop(*self.nodes)

    def test_jobs_side_by_side_and_under_no_launcher(self):
        first = self.run_here("--nodes 2", env={"LANDFALL_JOB": "ocean"})
        second = self.start(RANK, 8, 1000, env={"LANDFALL_HEAP": "1MiB", "LANDFALL_JOB": "ice"})
        second.await_text("stepping")
        self.assertEqual(len(self.await_status(lambda job: job["name"] == "ocean")["ranks"]), 2)
        self.assertEqual(len(self.await_status(lambda job: job["name"] == "ice")["ranks"]), 1)
        self.stop(first, second)

    def test_the_spares_and_the_last_checkpoint(self):
        options = "--nodes 2 --heap 1MiB --spare-nodes 1 --max-restarts 3"
        launchers = [self.launch_node(node, options, RANK, 1024, 200) for node in range(3)]
        job = self.await_status(lambda job: job["spares"] and job["spares"]["count"] == 1)
        self.assertEqual((job["run_id"], job["restarts"], job["checkpoint"]),
                         ("test", {"used": 0, "most": 3}, None))
        (self.folder / "save").touch()
        first = self.await_status(lambda job: job["checkpoint"])["checkpoint"]["step"]
        self.await_status(lambda job: job["checkpoint"] and job["checkpoint"]["step"] > first)
        self.assertRegex(status().stdout, r"Last checkpoint: step \d+, .* ago\nSpares: ")
        self.stop(*launchers)


class Stuck(StatusTest):
    def test_it_follows_the_waits_to_the_rank_that_hangs(self):
        launcher = self.run_here("--nodes 2 --ranks-per-node 2")
        (self.folder / "hang").touch()
        waits = [("allreduce", [0, 2], [1, 3]), ("barrier", [1], [3])]
        job = self.await_status(
            lambda job: job["ranks"][3]["state"] == "sleeping" and waits == sorted(
                (wait["operation"], wait["entered"], wait["missing"]) for wait in job["waits"]))
        [pid] = self.processes("watched_rank", rank=3)
        self.assertEqual(job["ranks"][3]["pid"], pid)
        text = status().stdout
        self.assertRegex(text, r"Waiting: barrier step \d+ of 2 ranks, .* for rank 3\.\n"
                               rf"  rank 3 on \S+ \(process {pid}\): outside the library")
        self.assertRegex(text, r"  rank 1 on .*: waiting in barrier step")
        (self.folder / "hang").unlink()
        self.await_status(lambda job: not job["waits"])
        self.stop(launcher)

    def test_it_names_the_nodes_that_do_not_answer(self):
        launcher = self.run_here("--nodes 3 --silence 40s")
        engines = [self.processes("landfall-engine", rank=node)[0] for node in range(3)]
        os.kill(engines[1], signal.SIGSTOP)
        job = self.await_status(
            lambda job: [node["answered"] for node in job["nodes"]] == [True, False, True])
        self.assertEqual(job["ranks"][1]["state"], "no_answer")
        self.assertRegex(status().stdout, f"No answer: node.* on {os.uname().nodename}")
        for engine in engines:
            os.kill(engine, signal.SIGSTOP)
        wait_for(lambda: "does not answer" in status().stderr, "the lack of an answer")
        for engine in engines:
            os.kill(engine, signal.SIGCONT)
        self.await_status(all_answer)
        self.stop(launcher)


class TwoCards(StatusTest):
    def prepare_hosts(self):
        self.switch.run("ip link add name sw2 up type bridge")
        for node, host in enumerate(self.hosts):
            host.plug("second", self.switch, f"q{node}")
            host.run(f"ip address add 10.1.0.{node + 1}/24 dev second")
            self.switch.run(f"ip link set q{node} master sw2")

    def test_a_dead_card_is_named_until_it_is_back(self):
        def dead_cards(job):
            return [card["card"] for node in job["nodes"] for card in node["cards"]
                    if card.get("speed", 0) == 0]

        self.run_on_hosts(3, "--interface 10.0.0.0/24,10.1.0.0/24", 65536, 200)
        self.switch.run("ip link set p1 nomaster")
        self.await_status(lambda job: dead_cards(job) == ["e1"] and any(
            cause["text"] == "card e1 of node 1 on h1: what it sends does not arrive"
            for cause in job["slow"]), self.hosts[1].inside)
        self.switch.run("ip link set p1 master sw")
        self.await_status(lambda job: not dead_cards(job), self.hosts[0].inside)
        self.stop(*self.nodes)


class SlowCard(StatusTest):
    def prepare_hosts(self):
        self.switch.run("tc qdisc add dev p2 root tbf rate 8mbit burst 16k limit 4m")

    def test_the_job_the_status_and_the_summary_name_the_card(self):
        self.run_on_hosts(4, "--timeline t{}", 32768, 0)
        cause = "card e2 of node 2 on h2: what it receives waits"
        job = self.await_status(lambda job: [(each["kind"], each["host"], each["card"])
                                             for each in job["slow"]] == [("card", "h2", "e2")],
                                self.hosts[0].inside)
        self.assertIn(cause, job["slow"][0]["text"])
        self.nodes[2].await_text(f"landfall: a machine stays slow: {cause}")
        self.stop(*self.nodes)
        self.assertEqual([node.text.count("stays slow") for node in self.nodes], [0, 0, 1, 0])
        summary = self.succeeds(self.start(LANDFALL, "summary", "t0", "t1", "t2", "t3"))
        self.assertEqual(summary.count("Slow:"), 1, summary)
        self.assertIn(f"Slow: {cause}", summary)


if __name__ == "__main__":
    main()
