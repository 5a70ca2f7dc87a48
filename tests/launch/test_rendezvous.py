"""Several launchers that meet over loopback, with ranks that use the bootstrap alone."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time

from harness import GATHER, LANDFALL, LaunchTest, main, wait_for
from suspension import LATE_RANK, SHORT_TIMEOUT, JoinTest


class Relay:
    """Passes on the connections to one loopback port to another."""

    def __init__(self, port, target):
        self.server = socket.create_server(("127.0.0.1", port))
        self.ends = []
        self.doomed = None  # This end is closed when it next sends, and its partner stays open.
        self.passes_closing = True
        self.is_open = threading.Event()
        self.is_open.set()
        threading.Thread(target=self.accept, args=[target], daemon=True).start()

    def accept(self, target):
        while self.server.fileno() >= 0:
            with contextlib.suppress(OSError):
                caller = self.server.accept()[0]
                self.is_open.wait()
                try:
                    callee = socket.create_connection(("127.0.0.1", target))
                except OSError:
                    caller.close()
                    raise
                self.ends += [caller, callee]
                for ends in [(caller, callee), (callee, caller)]:
                    threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source is self.doomed:
                    source.shutdown(socket.SHUT_RDWR)
                    return
                sink.sendall(data)
            if self.passes_closing:
                sink.shutdown(socket.SHUT_WR)

    def break_connections(self):
        for end in list(self.ends):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def close(self):
        for end in [self.server, *self.ends]:
            end.close()


class RendezvousTest(LaunchTest):
    def await_connections(self, state, count):
        command = ["ss", "-Htn", "state", state, f"src 127.0.0.1:{self.port}"]
        wait_for(lambda: len(subprocess.check_output(command).splitlines()) == count, state)


class Meeting(RendezvousTest):
    def test_in_any_order(self):
        jobs = [self.launch_node(node, "--ranks-per-node 3,1,2", GATHER, "gather=300", "say=done")
                for node in (2, 1, 0)]
        ranks = [sorted(line.split()[1] for line in self.succeeds(job).splitlines())
                 for job in jobs]
        self.assertEqual(ranks, [["4", "5"], ["3"], ["0", "1", "2"]])

    def test_of_many_nodes(self):
        jobs = [self.launch_node(node, "--nodes 64", GATHER, "gather=3") for node in range(64)]
        for job in jobs:
            self.succeeds(job)

    def test_of_the_next_job_while_node_0_finishes_the_last(self):
        # Node 0 stays, after the job has ended, for a daemon of its rank.
        rank = f"{GATHER} gather=1; [ $LANDFALL_RANK = 1 ] || (sleep 3600 &)"
        first = [self.launch_node(node, "--nodes 2", "sh", "-c", rank) for node in (0, 1)]
        self.succeeds(first[1])
        early = self.launch_node(1, "--nodes 2", GATHER, "gather=1")
        self.succeeds(first[0])
        self.succeeds(self.launch_node(0, "--nodes 2", GATHER, "gather=1"))
        self.succeeds(early)

    def test_names_the_nodes_that_never_join(self):
        for job in [self.launch_node(node, "--nodes 5 --startup-timeout 4s", "true")
                    for node in (0, 2)]:
            self.fails(job, "nodes 1,3-4 did not join within 4s")

    def test_names_an_unreachable_node_0(self):
        job = self.launch_node(1, "--nodes 2 --startup-timeout 1s", "true")
        self.fails(job, f"cannot reach node 0 at 127.0.0.1:{self.port}", "refused")

    def test_names_a_port_in_use(self):
        with socket.create_server(("127.0.0.1", self.port)):
            self.fails(self.launch_node(0, "--nodes 2", "true"), f":{self.port}", "already in use")

    def test_names_a_server_of_another_kind(self):
        with socket.create_server(("127.0.0.1", self.port)) as server:
            job = self.launch_node(1, "--nodes 2", "true")
            with server.accept()[0] as connection:
                connection.sendall(b"220 mail ready\r\n")
                self.fails(job, "is not a launcher")

    def test_names_a_bad_address(self):
        for address in ("127.0.0.1", ":7400", "127.0.0.1:0", "127.0.0.1:http"):
            job = self.start(LANDFALL, "run", "--node-rank", 0, "--rendezvous", address, "true",
                             env={"LANDFALL_TOKEN": "open sesame"})
            self.fails(job, "--rendezvous", status=2)

    def test_names_both_layouts_when_they_differ(self):
        for job in [self.launch_node(0, "--ranks-per-node 2,3", "true"),
                    self.launch_node(1, "--ranks-per-node 3,2", "true")]:
            self.fails(job, "disagree", "2,3", "3,2")

    def test_can_be_interrupted(self):
        job = self.launch_node(0, "--nodes 2", "true")
        self.await_connections("listening", 1)
        job.process.send_signal(signal.SIGINT)
        self.fails(job, "interrupted by SIGINT", status=130)


class Suspensions(JoinTest):
    def test_in_the_join_make_no_rank_late(self):
        options = f"--startup-timeout {SHORT_TIMEOUT} --nodes 3"
        jobs = [self.launch(options, *LATE_RANK)]
        for more in ("", "--max-restarts 1"):
            jobs += [self.launch_node(node, f"{options} {more}", *LATE_RANK) for node in range(3)]
            self.port += 8
        for job in self.suspend_in_the_join(jobs, ranks=9):
            self.assertNotIn("restart", self.succeeds(job))

    def test_before_the_start_make_no_node_late(self):
        options = f"--startup-timeout {SHORT_TIMEOUT} --nodes 3"
        jobs = [self.launch_node(node, options, "true") for node in (0, 1)]
        command = ["ss", "-Htn", "state", "established", f"src 127.0.0.1:{self.port}"]
        wait_for(lambda: subprocess.check_output(command), "node 1")
        self.suspend_all()
        for job in [*jobs, self.launch_node(2, options, "true")]:
            self.succeeds(job)

    def test_just_after_a_reset_lose_no_node(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = [self.start(LANDFALL, "run", "--nodes", 3, "--node-rank", node, "--rendezvous",
                           f"127.0.0.1:{self.port + node // 2}", *LATE_RANK,
                           env={"LANDFALL_TOKEN": "open sesame"}) for node in range(3)]
        for job in jobs:
            job.await_text("ready")
        relay.is_open.clear()
        relay.break_connections()
        self.suspend_all()
        relay.is_open.set()
        (self.folder / "go").touch()
        for job in jobs:
            self.succeeds(job)

    def test_use_up_no_grace(self):
        job = self.launch(f"--grace {SHORT_TIMEOUT}", GATHER, "block", "say=ready", "await_signal",
                          "await_file=go")
        job.await_text("ready")
        job.process.terminate()
        job.await_text("signal 15")
        self.suspend_all()
        (self.folder / "go").touch()
        self.stops(job, signal.SIGTERM)


class Names(JoinTest):
    def reach_the_host_behind(self, silent):
        sandbox = ["unshare", "--map-root-user", "--net", "--mount"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        # Only the last is the host's. What is sent to the others vanishes.
        (self.folder / "hosts").write_text(
            "".join(f"10.0.0.{9 + each} head\n" for each in range(silent)) + "10.1.0.1 head\n")
        (self.folder / "sources").write_text("hosts: files\n")
        (self.folder / "order").write_text("precedence ::ffff:10.0.0.0/120 100\n")
        script = f"""
            mount --bind hosts /etc/hosts; mount --bind sources /etc/nsswitch.conf
            [ ! -e /etc/gai.conf ] || mount --bind order /etc/gai.conf
            ip link set lo up; ip address add 10.1.0.1 dev lo; ip route add 10.0.0.0/24 dev lo
            run="{LANDFALL} run --nodes 2 --rendezvous head:7400 --startup-timeout 20s $*"
            $run --node-rank 1 {GATHER} gather=1 &
            $run --node-rank 0 {GATHER} gather=1
            wait $!"""
        for options in ("", "--max-restarts 1"):
            self.succeeds(self.start(*sandbox, "sh", "-ec", script, "sh", options,
                                     env={"LANDFALL_TOKEN": "open sesame", "RESOLV_MULTI": "on"}))

    def test_are_awaited_beyond_a_suspension(self):
        sandbox = ["unshare", "--map-root-user", "--net", "--mount"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        (self.folder / "hosts").touch()
        (self.folder / "sources").write_text("hosts: files\n")
        job = self.start(*sandbox, "sh", "-ec", f"""
            mount --bind hosts /etc/hosts; mount --bind sources /etc/nsswitch.conf
            ip link set lo up
            exec {LANDFALL} run --node-rank 0 --rendezvous head:7400 \\
                --startup-timeout {SHORT_TIMEOUT} true""", env={"LANDFALL_TOKEN": "open sesame"})
        job.await_text("waiting for it")
        self.suspend_all()
        (self.folder / "hosts").write_text("127.0.0.1 head\n")
        self.succeeds(job)

    def test_are_found_however_slow_the_look_up(self):
        sandbox = ["unshare", "--map-root-user", "--net", "--mount"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        # The name server never answers, and only then is the file read.
        (self.folder / "hosts").write_text("127.0.0.1 head\n")
        (self.folder / "sources").write_text("hosts: dns files\n")
        (self.folder / "servers").write_text("nameserver 127.0.0.1\n")
        (self.folder / "with_deaf_server.py").write_text(
            "import socket, subprocess, sys\n"
            "server = socket.socket(type=socket.SOCK_DGRAM)\n"
            "server.bind(('127.0.0.1', 53))\n"
            "sys.exit(subprocess.call(sys.argv[1:]))\n")
        self.succeeds(self.start(*sandbox, "sh", "-ec", f"""
            mount --bind hosts /etc/hosts; mount --bind sources /etc/nsswitch.conf
            [ ! -e /etc/resolv.conf ] || mount --bind servers /etc/resolv.conf
            ip link set lo up
            run="{LANDFALL} run --nodes 2 --startup-timeout 40s"
            $run --node-rank 0 --rendezvous 127.0.0.1:7400 true &
            {sys.executable} with_deaf_server.py $run --node-rank 1 --rendezvous head:7400 true
            wait $!""", env={"LANDFALL_TOKEN": "open sesame", "RES_OPTIONS": "timeout:6 attempts:1",
                             "LOCALDOMAIN": "."}))

    def test_with_several_addresses_are_tried_in_turn(self):
        self.reach_the_host_behind(1)

    def test_with_many_addresses_are_tried_to_the_last(self):
        self.reach_the_host_behind(5)


class Outsiders(RendezvousTest):
    STEPS = (GATHER, "gather=1", "say=ready", "await_file=go", "gather=1")

    def intrude(self):
        noise = random.Random(1).randbytes(5000)
        greeting = b"\x16\x03\x01\x02\x00\x01"  # How a TLS ClientHello begins.
        for data in (b"", b"GET / HTTP/1.0\r\n\r\n", noise, greeting + noise, greeting + bytes(99)):
            with socket.create_connection(("127.0.0.1", self.port)) as connection:
                connection.sendall(data)
        for _ in range(400):
            self.addCleanup(socket.create_connection(("127.0.0.1", self.port)).close)
        wrong = self.launch_node(1, "--nodes 2", "true", token="a bad guess")
        self.fails(wrong, "different LANDFALL_TOKEN")
        self.assertNotIn("a bad guess", wrong.text)

    def test_disturb_neither_the_start_nor_the_job(self):
        host = self.launch_node(0, "--nodes 2", *self.STEPS)
        self.await_connections("listening", 1)
        self.intrude()
        guest = self.launch_node(1, "--nodes 2", *self.STEPS)
        guest.await_text("ready")
        self.intrude()
        self.fails(self.launch_node(1, "--nodes 2", "true"), "already running")
        self.fails(self.launch_node(1, "--nodes 9", "true"), "already running")
        self.fails(self.launch_node(0, "--nodes 2", "true"), "already in use")
        (self.folder / "go").touch()
        self.succeeds(host)
        self.succeeds(guest)


class Losses(RendezvousTest):
    def start_three(self, *steps, options=""):
        jobs = [self.launch_node(node, f"--nodes 3 {options}", GATHER, "gather=1", "say=ready",
                                 *steps) for node in range(3)]
        for job in jobs:
            job.await_text("ready")
        return jobs

    def lose_during_a_gather(self, victim):
        jobs = self.start_three(f"sleep=1h@{victim}", "gather=1")
        jobs.pop(victim).process.kill()
        for job in jobs:
            self.fails(job, f"lost node {victim}")
        self.await_end_of_all()

    def test_of_a_guest_during_a_gather(self):
        self.lose_during_a_gather(2)

    def test_of_node_0_during_a_gather(self):
        self.lose_during_a_gather(0)

    def test_of_a_connection_fail_no_gather(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = [self.start(LANDFALL, "run", "--nodes", 3, "--node-rank", node, "--rendezvous",
                           f"127.0.0.1:{self.port + min(node, 1)}", GATHER, "say=ready",
                           "await_file=go", "gather=3000", env={"LANDFALL_TOKEN": "open sesame"})
                for node in range(3)]
        for job in jobs:
            job.await_text("ready")
        relay.break_connections()
        time.sleep(0.5)
        (self.folder / "go").touch()
        for _ in range(10):
            time.sleep(0.3)
            relay.break_connections()
        for job in jobs:
            self.succeeds(job)

    def test_of_a_rank_is_named_on_every_node(self):
        for job in self.start_three("exit=7@1", "gather=1"):
            self.fails(job, "rank 1 (node 1) exited with status 7")

    def test_of_a_node_whose_ranks_never_ask(self):
        for job in self.start_three("sleep=1h@2", "gather=1",
                                    options="--startup-timeout 4s --grace 0"):
            self.fails(job, "node 2 did not join within 4s")

    def test_of_the_rendezvous_after_start_up_ends_no_rank(self):
        host, *guests = self.start_three("await_file=go", "say=finished")
        self.kill_launcher(host)
        (self.folder / "go").touch()
        for guest in guests:
            self.fails(guest, "cannot tell whether all ranks succeeded", "lost node 0", status=1)
            self.assertIn("finished", guest.text)


class Endings(RendezvousTest):
    """The rank of one node is still at work when all others have succeeded."""

    def start_with_a_late_node(self, late, *steps, ports=(0, 0, 0)):
        jobs = [self.start(LANDFALL, "run", "--nodes", 3, "--node-rank", node, "--rendezvous",
                           f"127.0.0.1:{self.port + ports[node]}", GATHER, "gather=1", "say=ready",
                           f"await_file=go{late}@{late}", *steps,
                           env={"LANDFALL_TOKEN": "open sesame"})
                for node in range(3)]
        for job in jobs:
            job.await_text("ready")
        wait_for(lambda: len(self.processes("gather_rank")) == 1, "the end of the early ranks")
        return jobs

    def test_its_failure_fails_every_launcher(self):
        for late in (0, 1):
            jobs = self.start_with_a_late_node(late, f"exit=7@{late}")
            (self.folder / f"go{late}").touch()
            for node, job in enumerate(jobs):
                self.fails(job, f"rank {late} (node {late}) exited with status 7",
                           status=7 if node == late else 1)

    def test_its_failure_passes_a_proxy_that_closes_only_its_side(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = self.start_with_a_late_node(1, "exit=7@1", ports=(0, 1, 0))
        relay.doomed = relay.ends[-2]
        (self.folder / "go1").touch()
        for job in jobs:
            self.fails(job, "rank 1 (node 1) exited with status 7")

    def lose_behind_a_proxy_that_stays_open(self, victim, options, kill):
        relay = Relay(self.port + 1 + victim, self.port)
        self.addCleanup(relay.close)
        relay.passes_closing = False
        jobs = [self.launch(f"--nodes 2 --node-rank {node} --rendezvous 127.0.0.1:{port} {options}",
                            GATHER, "say=ready", f"await_file=never@{victim}",
                            env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(node)})
                for node, port in enumerate((self.port, self.port + 1 + victim))]
        for job in jobs:
            job.await_text("ready")
        os.kill(self.processes(kill, machine=victim)[0], signal.SIGKILL)
        if kill == "landfall-keeper":
            jobs[1 - victim].await_text(f"waits for node {victim}, whose launcher has not answered")
            relay.is_open.clear()
            relay.break_connections()
        self.fails(jobs[1 - victim], "cannot tell whether", f"lost node {victim}")
        self.await_end_of_all()

    def test_a_killed_launcher_is_missed_at_once_behind_a_proxy(self):
        for victim in (0, 1):
            self.lose_behind_a_proxy_that_stays_open(victim, "--startup-timeout 1h", "landfall")

    def test_one_without_a_last_word_is_named_until_the_proxy_closes(self):
        for victim in (0, 1):
            self.lose_behind_a_proxy_that_stays_open(victim, "--startup-timeout 10s",
                                                     "landfall-keeper")

    def test_the_loss_of_its_launcher_is_no_success(self):
        jobs = self.start_with_a_late_node(2)
        self.kill_launcher(jobs.pop())
        for job in jobs:
            self.fails(job, "cannot tell whether all ranks succeeded", "lost node 2", status=1)

    def test_an_interrupt_ends_the_wait(self):
        jobs = self.start_with_a_late_node(2)
        while jobs[1].process.poll() is None:
            jobs[1].process.send_signal(signal.SIGTERM)
            time.sleep(0.5)
        self.fails(jobs[1], "interrupted by SIGTERM", "have not finished", status=143)
        (self.folder / "go2").touch()
        for job in jobs:
            self.assertNotEqual(job.finish(), 0)

    def test_a_broken_connection_is_harmless(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = self.start_with_a_late_node(2, ports=(0, 1, 1))
        relay.break_connections()
        (self.folder / "go2").touch()
        for job in jobs:
            self.succeeds(job)

    def test_a_launcher_that_is_away_as_the_job_ends_learns_of_the_success(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = self.start_with_a_late_node(2, ports=(0, 1, 0))
        time.sleep(0.3)  # For node 1 to say that it has finished.
        relay.is_open.clear()
        relay.break_connections()
        (self.folder / "go2").touch()
        self.succeeds(jobs[2])
        relay.is_open.set()
        for job in jobs:
            self.succeeds(job)

    def test_a_stopped_helper_ends_no_job_that_has_lost_the_rendezvous(self):
        relay = Relay(self.port + 1, self.port)
        helper = "sh -c 'kill -STOP $$' & exec \"$@\""
        jobs = [self.start(LANDFALL, "run", "--nodes", 2, "--node-rank", node, "--rendezvous",
                           f"127.0.0.1:{self.port + node}", "sh", "-c", helper, "sh", GATHER,
                           "gather=1", "say=ready", "sleep=19s", "say=finished",
                           env={"LANDFALL_TOKEN": "open sesame"}) for node in range(2)]
        jobs[1].await_text("ready")
        relay.server.shutdown(socket.SHUT_RDWR)
        relay.break_connections()
        relay.close()
        for job in jobs:
            job.finish()
            self.assertIn("finished", job.text)
            self.assertNotIn("is stopped", job.text)

    def test_the_doubt_of_a_finished_launcher_fails_no_other(self):
        relay = Relay(self.port + 1, self.port)
        self.addCleanup(relay.close)
        jobs = self.start_with_a_late_node(0, ports=(0, 1, 0))
        time.sleep(0.3)  # For node 1 to say that it has finished.
        relay.is_open.clear()
        relay.break_connections()
        time.sleep(5.7)  # It has given up, and is handing in its last words.
        relay.is_open.set()
        jobs.pop(1).finish()
        (self.folder / "go0").touch()
        for job in jobs:
            self.succeeds(job)


if __name__ == "__main__":
    main()
