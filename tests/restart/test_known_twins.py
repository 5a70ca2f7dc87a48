"""Open bugs of twin launchers. A test passes while its bug shows, and is skipped if it does not."""

import signal
import time

from harness import BIN, wait_for
from machines import main_in_a_sandbox
from test_twins import TwinsTest


class KnownTest(TwinsTest):
    def expect(self, bug_shows, all_is_well):
        if not bug_shows:
            self.assertTrue(all_is_well, "neither the known bug nor a cure:\n" + self.text)
            self.skipTest("the bug did not show; if it is fixed, give it an ordinary test")
        print('Expected failure: the bug stands. The README lists it under "Known issues".')

    def finish_all(self):
        return [launcher.finish() for launcher in self.started]


class OldHolders(KnownTest):
    NODES, SPARES, IDLE = 4, 0, 1
    SLOW_RESTART = '[ "$LANDFALL_RESTARTS" = 1 ] && echo slow && sleep 8; exec "$0" "$@"'

    def boot_at(self, place, rank, options=""):
        self.boot(rank, f"--max-restarts 5 --startup-timeout 25s --grace 2 {options}", "sh", "-c",
                  self.SLOW_RESTART, BIN / "saving_rank", *self.STEPS, place=place)
        return self.launchers[rank]

    def test_are_shut_out_by_a_twin_that_has_restored_nothing(self):
        first, holder, _, _ = self.start_job()
        self.cut(1)
        self.boot_at(4, 1)
        self.await_text("slow", 4)
        self.kill(2)
        self.boot_at(2, 2)
        time.sleep(3)
        self.assertIsNone(holder.process.poll(), holder.text)
        self.heal(1)
        self.finish_all()
        self.expect("the checkpoint of step 1 is lost" in first.text,
                    "restored 1 whole" in first.text)


class Finishers(KnownTest):
    NODES, SPARES, IDLE = 3, 0, 1
    STEPS = ("restore", "save=1#0", "say=ready", "await_file=go", "leave", "say=finished")

    def test_fail_if_a_twin_came_during_a_short_cut(self):
        first, _, _ = self.start_job()
        with self.firewall([0, 2, 3], 1, "meta l4proto tcp drop"):
            self.boot_at(3, 1)
            time.sleep(4)
        (self.folder / "go").touch()
        statuses = self.finish_all()
        self.assertEqual(self.text.count(": finished"), 3, self.text)
        self.expect(0 not in statuses and "the launcher of node 1 is gone" in first.text,
                    statuses[0] == 0)


class ReplacedPairs(KnownTest):
    NODES, SPARES, IDLE = 4, 0, 2
    OPTIONS = "--max-restarts 5 --startup-timeout 20s"
    STEPS = (*TwinsTest.STEPS, "await_error#1")

    def test_call_the_checkpoint_lost_while_the_job_succeeds(self):
        replaced = self.start_job()[2:]
        for done, rank in enumerate((3, 2), 2):
            self.cut(rank)
            self.boot_at(2 + rank, rank)
            self.await_text("ready", 4 * done)
        self.finish_all()
        self.all_restore()
        self.expect(any("is lost" in each.text for each in replaced),
                    all("outcome is unknown" in each.text for each in replaced))


class Rivals(KnownTest):
    NODES, SPARES, IDLE = 4, 0, 1
    OPTIONS = "--max-restarts 5 --startup-timeout 25s"
    STEPS = ("say=ready",)
    REFUSAL = "another launcher has already joined"

    def test_both_give_way_if_the_others_each_heard_one(self):
        *_, old = [self.boot_at(rank, rank) for rank in range(3)]
        time.sleep(3)
        reject = "meta l4proto tcp reject with tcp reset"
        with self.firewall([0], 2, reject), self.firewall([1], 4, reject):
            new = self.boot_at(4, 2)
            time.sleep(6)
        # Both have called by then, and after the pause both speak before either is refused.
        time.sleep(0.5)
        paused = self.signal_all(2, signal.SIGSTOP)
        time.sleep(1.3)
        self.wake(paused)
        wait_for(lambda: self.REFUSAL in self.text, "a refusal")
        self.boot_at(3, 3)
        statuses = self.finish_all()
        self.expect(self.REFUSAL in old.text and self.REFUSAL in new.text, statuses[0] == 0)


if __name__ == "__main__":
    main_in_a_sandbox()
