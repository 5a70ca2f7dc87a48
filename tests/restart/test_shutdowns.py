"""Launchers that are told to end hand on their pieces first."""

import re
import signal
import subprocess

from harness import BIN, wait_for
from machines import MachinesTest, main_in_a_sandbox

LOSS = "checkpoint of step 1 ends with the last launcher.*--checkpoint-dir"


class ShutdownsTest(MachinesTest):
    NODES, SPARES = 3, 2  # Nodes 1 and 2 hold the pieces of node 1.

    def start_job(self, words=700_000, options=""):
        self.line = (f"--max-restarts 2 {options}", BIN / "saving_rank", f"resize={words}",
                     "restore", "save=1#0", "await_error#0", "await_file=go")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, *self.line)
        self.await_text("saved 1", self.NODES)

    def tell_to_end(self, *machines):
        """They are paused meanwhile, so that no restart fits between two signals."""
        for machine in machines:
            self.signal_all(machine, signal.SIGSTOP, "landfall-keeper")
        for number in (signal.SIGTERM, signal.SIGCONT):
            for machine in machines:
                self.signal_all(machine, number, "landfall-keeper")

    def await_exits(self, *machines):
        for machine in machines:
            self.assertEqual(self.launchers.pop(machine).finish(), 128 + signal.SIGTERM, self.text)

    def all_restore(self):
        (self.folder / "go").touch()
        statuses = [launcher.finish() for launcher in self.launchers.values()]
        self.assertEqual(set(statuses), {0}, self.text)
        self.assertEqual(self.text.count("restored 1 whole"), self.NODES, self.text)

    def inside(self, machine, line):
        return subprocess.check_output(["ip", "netns", "exec", self.name(machine), *line.split()],
                                       text=True)

    def throttle(self, machine, rate):
        self.inside(machine, f"tc qdisc replace dev wire root tbf rate {rate} burst 32k limit 64k")

    def bytes_sent(self, machine):
        return int(self.inside(machine, "grep wire: /proc/net/dev").split()[9])

    def begin_slowly(self, *machines):
        """Returns once they are handing on their pieces."""
        sent = {machine: self.bytes_sent(machine) for machine in machines}
        for machine in machines:
            self.throttle(machine, "20mbit")
        self.tell_to_end(*machines)
        wait_for(lambda: all(self.bytes_sent(each) > sent[each] + (1 << 20) or
                             self.launchers[each].process.poll() for each in machines), "pieces")


class Holders(ShutdownsTest):
    def test_that_both_leave_lose_nothing(self):
        self.start_job()
        self.tell_to_end(1, 2)
        self.await_exits(1, 2)
        self.all_restore()
        self.assertEqual(self.text.count("has taken over its checkpoint"), 2, self.text)


class Pairs(ShutdownsTest):
    NODES, SPARES = 2, 1

    def test_that_both_leave_give_the_restart_a_cause(self):
        self.start_job(words=1000)
        self.tell_to_end(0, 1)
        self.await_exits(0, 1)
        self.boot(0, *self.line)  # A second might come only after the job's end.
        self.all_restore()
        self.assertRegex(self.text, r"restart 1 of 2 from step 1: \w")


class Members(ShutdownsTest):
    NODES, SPARES = 4, 0

    def test_pass_on_what_they_have_taken_until_the_others_are_back(self):
        self.start_job()
        for machine in (1, 2, 3):
            self.tell_to_end(machine)
            self.await_exits(machine)
        for machine in (1, 2, 3):
            self.boot(machine, *self.line)
        self.all_restore()


class Rolling(ShutdownsTest):
    NODES, SPARES = 2, 0

    def boot_own_line(self, machine):
        """The shell's $0 makes the command lines differ by machine."""
        self.boot(machine, "--max-restarts 2", "sh", "-c", 'exec "$@"', f"on{machine}",
                  BIN / "saving_rank", "restore", "save=1#0", "await_error#0", "await_file=go")

    def start_job(self):
        for machine in range(self.NODES):
            self.boot_own_line(machine)
        self.await_text("saved 1", self.NODES)

    def test_the_last_waits_for_a_successor_that_it_has_not_met(self):
        self.start_job()
        self.tell_to_end(1)
        self.await_exits(1)
        self.signal_all(0, signal.SIGSTOP, "landfall-keeper")
        self.boot_own_line(1)
        wait_for(lambda: f":{self.PORT + 1}" in self.inside(1, "ss -Hltn"), "the successor")
        self.tell_to_end(0)
        self.await_exits(0)
        self.boot_own_line(0)
        self.all_restore()
        self.assertNotIn("--checkpoint-dir", self.text)

    def test_the_last_says_what_ends_if_no_successor_comes(self):
        self.start_job()
        for machine in (1, 0):
            self.tell_to_end(machine)
            self.await_exits(machine)
        self.assertEqual(len(re.findall(LOSS, self.text)), 1, self.text)


class Followers(ShutdownsTest):
    NODES, SPARES = 8, 5  # Launchers 0, 4 and 8 are coordinators, and 2 and 5 hold one piece.

    def test_find_heirs_though_all_coordinators_leave_too(self):
        self.start_job(words=1000)
        self.tell_to_end(0, 2, 4, 5, 8)
        self.await_exits(0, 2, 4, 5, 8)
        self.all_restore()

    def test_wait_for_no_heir_if_all_leave(self):
        self.start_job(words=1000, options="--silence 100s --startup-timeout 100s")
        self.tell_to_end(*self.launchers)
        self.await_exits(*self.launchers)
        self.assertRegex(self.text, LOSS)


class Links(ShutdownsTest):
    def test_that_are_slow_and_are_reset_lose_nothing(self):
        self.start_job()
        self.begin_slowly(1, 2)
        with self.firewall([3, 4], 1, "meta l4proto tcp reject with tcp reset"):
            wait_for(lambda: not any(f":{self.PORT + spare}" in
                                     self.inside(1, "ss -Htn state established")
                                     for spare in (3, 4)), "the resets")
        self.await_exits(1, 2)
        self.all_restore()


class Heirs(ShutdownsTest):
    NODES, SPARES = 4, 1

    def test_that_are_lost_are_followed_by_others(self):
        self.start_job()
        self.begin_slowly(1, 2)
        self.kill(4)
        for machine in (1, 2):
            self.throttle(machine, "10gbit")
        self.await_exits(1, 2)
        for machine in (1, 2):
            self.boot(machine, *self.line)
        self.all_restore()


class LastRestart(ShutdownsTest):
    NODES, SPARES = 3, 1

    def shut_down_in_it(self, step):
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1", BIN / "saving_rank", "restore", "save=1#0",
                      "raise=9@0#0", "barrier", "block_sigterm#1", "say=ready#1",
                      "await_sigterm@1#1", f"save={step}#1", "leave")
        self.await_text("ready", self.NODES)
        self.tell_to_end(1)
        self.await_exits(1)

    def test_comes_back_with_the_checkpoint_that_the_signal_brings(self):
        self.shut_down_in_it(2)
        for launcher in self.launchers.values():
            self.succeeds(launcher)
        self.assertEqual(self.text.count("restored 2 whole"), self.NODES, self.text)

    def test_without_progress_the_signal_ends_the_run(self):
        self.shut_down_in_it(1)
        for launcher in self.launchers.values():
            self.fails(launcher, "told to end")


if __name__ == "__main__":
    main_in_a_sandbox()
