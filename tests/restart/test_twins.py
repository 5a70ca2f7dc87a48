"""Launchers that are started again, while the old ones are dead, paused or behind a cut."""

import contextlib
import os
import signal
import subprocess
import time

from harness import BIN, wait_for
from machines import MachinesTest, main_in_a_sandbox


class TwinsTest(MachinesTest):
    OPTIONS = "--max-restarts 5 --startup-timeout 15s"
    STEPS = ("restore", "save=1#0", "say=ready", "await_error#0")

    def boot_at(self, place, rank, options=""):
        self.boot(rank, f"{self.OPTIONS} {options}", BIN / "saving_rank", *self.STEPS, place=place)
        return self.launchers[rank]

    def start_job(self):
        for rank in range(self.NODES + self.SPARES):
            self.boot_at(rank, rank)
        self.await_text("ready", self.NODES)
        return list(self.launchers.values())

    def wake(self, paused):
        for pid in paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def dismiss(self, *twins):
        for twin in twins:
            twin.process.send_signal(signal.SIGINT)
            self.assertNotEqual(twin.finish(), 0)
            self.assertNotIn("restored", twin.text)

    def finish_all(self):
        return [launcher.finish() for launcher in self.started]

    def end_all(self):
        for started in self.started:
            started.process.kill()
        self.await_end_of_all()

    def all_restore(self):
        for launcher in self.launchers.values():
            launcher.finish()
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))


class Spares(TwinsTest):
    NODES, SPARES, IDLE = 2, 1, 1

    def test_that_was_started_again_leaves_only_one_side_of_a_cut_running(self):
        first, second, old_spare = self.start_job()
        self.cut(2)
        new_spare = self.boot_at(3, 2)
        time.sleep(8)
        self.cut(0)
        for launcher in self.started:
            launcher.finish()
        self.assertEqual(self.text.count("restart 1 of"), 1, self.text)
        for launcher in (second, new_spare):
            self.assertIn("restored 1 whole", self.succeeds(launcher))
        for launcher in (first, old_spare):
            self.assertNotEqual(launcher.finish(), 0)
            self.assertNotIn("restored 1", launcher.text)

    def test_go_on_with_a_node_whose_vote_is_inherited(self):
        self.STEPS += ("await_error#1",)
        self.start_job()
        self.kill(0)
        self.await_text("ready", 4)
        self.kill(1)
        self.boot_at(0, 0)
        self.all_restore()


class Halves(TwinsTest):
    NODES, SPARES, IDLE = 2, 0, 2

    def test_do_not_both_run_once_each_has_been_made_whole(self):
        first, second = self.start_job()
        self.cut(1, 2)
        new_second = self.boot_at(3, 1)
        wait_for(lambda: "landfall:" in new_second.text or "ready" in new_second.text, "a word")
        self.point_name_at(2)
        new_first = self.boot_at(2, 0)
        for launcher in self.started:
            launcher.finish()
        self.assertEqual(self.text.count("restart 1 of"), 1, self.text)
        for launcher in (new_first, second):
            self.assertIn("restored 1 whole", self.succeeds(launcher))
        for launcher in (first, new_second):
            self.fails(launcher, "--startup-timeout")
            self.assertRegex(launcher.text, "behind a cut .* launcher 1.*--predecessor-is-dead")


class Successors(TwinsTest):
    NODES, SPARES, IDLE = 2, 0, 1

    def test_on_the_same_machine_inherit_the_vote(self):
        self.start_job()
        self.kill(1)
        self.boot_at(1, 1)
        self.all_restore()

    def test_elsewhere_say_in_time_that_they_need_the_operators_word(self):
        self.start_job()
        self.destroy(1)
        successor = self.boot_at(2, 1)
        successor.await_text("start it again with --predecessor-is-dead")
        successor.process.send_signal(signal.SIGINT)
        successor.finish()
        self.boot_at(2, 1, "--predecessor-is-dead")
        self.all_restore()

    def test_need_a_job_that_restarts_for_that_word(self):
        self.boot(1, "--predecessor-is-dead", "true")
        self.fails(self.launchers[1], "--predecessor-is-dead needs", status=2)


class Heirs(TwinsTest):
    NODES, SPARES, IDLE = 2, 0, 1
    STEPS = ("restore", "save=1#0", "save=2#1", "say=ready", "await_error")

    def wake_sleeper_beside_heir(self, options):
        sleeper, _ = self.start_job()
        paused = self.signal_all(0, signal.SIGSTOP)
        self.point_name_at(2)
        self.boot_at(2, 0)
        self.await_text("ready", 4)
        self.kill_launcher(self.launchers[0])
        self.kill_launcher(self.launchers[1])
        self.point_name_at(0)
        heir = self.boot_at(1, 1, options)
        self.wake(paused)
        wait_for(lambda: "restored" in heir.text or sleeper.process.poll() is not None, "an end")
        self.end_all()
        self.assertNotIn("restored", heir.text)
        self.fails(sleeper, "cannot restart", "a newer checkpoint")
        self.assertNotIn("--predecessor-is-dead", self.text)

    def test_do_not_help_a_sleeper_to_go_back_past_a_confirmed_checkpoint(self):
        self.wake_sleeper_beside_heir("")

    def test_nor_on_the_operators_word(self):
        self.wake_sleeper_beside_heir("--predecessor-is-dead")


class Sleepers(TwinsTest):
    NODES, SPARES, IDLE = 2, 0, 1

    def test_take_their_place_back_from_a_twin_without_a_vote(self):
        _, sleeper = self.start_job()
        paused = self.signal_all(1, signal.SIGSTOP)
        twin = self.boot_at(2, 1)
        twin.await_text("cannot restart yet")
        self.wake(paused)
        self.launchers[1] = sleeper
        self.all_restore()
        self.dismiss(twin)

    def test_that_stay_away_leave_the_missing_vote_in_the_last_line(self):
        self.OPTIONS = "--max-restarts 5 --startup-timeout 8s"
        first, _ = self.start_job()
        self.destroy(1)
        for launcher in (self.boot_at(2, 1), first):
            launcher.finish()
        for launcher in self.launchers.values():
            self.fails(launcher, "no launcher 1 came with --predecessor-is-dead")


class Holders(TwinsTest):
    NODES, SPARES, IDLE = 3, 0, 2
    OPTIONS = "--max-restarts 5 --startup-timeout 30s"

    def cut_two_and_start_twins(self):
        holders = self.start_job()
        self.cut(0, 1)
        self.point_name_at(3)
        twins = [self.boot_at(3, 0), self.boot_at(4, 1)]
        self.launchers = dict(enumerate(holders))
        return twins

    def test_behind_a_cut_are_awaited_though_their_twins_are_there(self):
        twins = self.cut_two_and_start_twins()
        time.sleep(10)
        self.heal(0, 1)
        self.all_restore()
        self.dismiss(*twins)

    def test_that_give_up_do_not_let_twins_begin_afresh(self):
        self.OPTIONS = "--max-restarts 5 --startup-timeout 10s"
        twins = self.cut_two_and_start_twins()
        self.launchers[2].finish()
        self.boot_at(2, 2)
        wait_for(lambda: "restored" in twins[0].text or
                 all(each.process.poll() is not None for each in (*twins, *self.started[:2])),
                 "an end")
        self.end_all()
        for twin in twins:
            self.assertNotIn("restored", twin.text)
        for cut_off in (0, 1):
            self.assertNotIn("is lost", self.launchers[cut_off].text)

    def test_that_hear_nobody_do_not_call_the_checkpoint_lost(self):
        self.OPTIONS = "--max-restarts 5 --startup-timeout 10s"
        replaced = self.start_job()[1]
        self.cut(1)
        self.boot_at(3, 1)
        replaced.finish()
        self.all_restore()
        self.assertIn("outcome is unknown", replaced.text)
        self.assertNotIn("is lost", replaced.text)


class InTurn(TwinsTest):
    NODES, SPARES, IDLE = 3, 0, 3
    STEPS = (*TwinsTest.STEPS, "await_error#1", "await_error#2")

    def test_all_launchers_may_move_to_other_machines(self):
        self.start_job()
        for done, rank in enumerate((2, 1, 0), 1):
            self.await_text("ready", 3 * done)
            self.destroy(rank)
            if rank == 0:
                self.point_name_at(3)
            self.boot_at(3 + rank, rank)
        self.all_restore()


class SlowRestartTest(TwinsTest):
    SLOW_RESTART = '[ "$LANDFALL_RESTARTS" = 1 ] && echo slow && sleep 8; exec "$0" "$@"'

    def boot_at(self, place, rank, options=""):
        self.boot(rank, f"--max-restarts 5 --startup-timeout 25s --grace 2 {options}", "sh", "-c",
                  self.SLOW_RESTART, BIN / "saving_rank", *self.STEPS, place=place)
        return self.launchers[rank]


class OldHolders(SlowRestartTest):
    NODES, SPARES, IDLE = 4, 0, 1

    def test_take_the_place_of_a_twin_that_has_restored_nothing(self):
        holder = self.start_job()[1]
        self.cut(1)
        self.boot_at(4, 1)
        self.await_text("slow", 4)
        self.kill(2)
        self.boot_at(2, 2)
        time.sleep(3)
        self.assertIsNone(holder.process.poll(), holder.text)
        self.heal(1)
        self.finish_all()
        self.launchers[1] = holder
        self.all_restore()


class EarlierHolders(TwinsTest):
    NODES, SPARES = 4, 2
    OPTIONS = "--max-restarts 5 --startup-timeout 50s"
    STEPS = (*TwinsTest.STEPS, "await_error#1")

    def test_make_up_for_both_holders_of_a_restored_piece(self):
        self.start_job()
        paused = self.signal_all(1, signal.SIGSTOP)
        self.await_text("ready", 8)
        self.signal_all(0, signal.SIGSTOP)
        self.kill(4 if "ready" in self.launchers[4].text else 5)
        self.kill(0)
        self.wake(paused)
        self.all_restore()


class Lenders(SlowRestartTest):
    NODES, SPARES, IDLE = 4, 0, 2

    def test_give_their_vote_to_a_plan_that_needs_the_pieces_of_their_twin(self):
        holder = self.start_job()[1]
        self.cut(1)
        twin = self.boot_at(4, 1)
        self.await_text("slow", 4)
        self.kill(2)
        self.boot_at(5, 2)
        self.heal(1)
        self.finish_all()
        self.launchers[1] = holder
        self.all_restore()
        self.assertNotIn("restored", self.succeeds(twin))


class Finishers(TwinsTest):
    NODES, SPARES, IDLE = 3, 0, 1
    STEPS = ("restore", "save=1#0", "say=ready", "await_file=go", "leave", "say=finished")

    def test_succeed_though_a_twin_came_during_a_short_cut(self):
        self.start_job()
        with self.firewall([0, 2, 3], 1, "meta l4proto tcp drop"):
            self.boot_at(3, 1)
            time.sleep(4)
        (self.folder / "go").touch()
        statuses = self.finish_all()
        self.assertEqual(self.text.count(": finished"), 3, self.text)
        self.assertEqual(statuses[:3], [0, 0, 0], self.text)


class ReplacedPairs(TwinsTest):
    NODES, SPARES, IDLE = 4, 0, 2
    OPTIONS = "--max-restarts 5 --startup-timeout 20s"
    STEPS = (*TwinsTest.STEPS, "await_error#1")

    def test_do_not_call_the_checkpoint_lost_while_the_job_succeeds(self):
        replaced = self.start_job()[2:]
        for done, rank in enumerate((3, 2), 2):
            self.cut(rank)
            self.boot_at(2 + rank, rank)
            self.await_text("ready", 4 * done)
        self.finish_all()
        self.all_restore()
        for launcher in replaced:
            self.assertIn("outcome is unknown", launcher.text)
            self.assertNotIn("is lost", launcher.text)


class Rivals(TwinsTest):
    NODES, SPARES, IDLE = 4, 0, 1
    OPTIONS = "--max-restarts 5 --startup-timeout 25s"
    STEPS = ("say=ready",)
    REFUSAL = "another launcher has already joined"

    def test_do_not_both_give_way_if_the_others_each_heard_one(self):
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
        self.assertEqual((old.text + new.text).count(self.REFUSAL), 1, self.text)
        self.assertEqual(statuses.count(0), 4, self.text)


class Hosts(TwinsTest):
    NODES, SPARES, IDLE = 3, 0, 1
    STEPS = ("say=ready",)

    def test_that_have_each_met_some_of_the_others_find_each_other(self):
        for rank in (0, 1):
            self.boot_at(rank, rank)
        sockets = ["ip", "netns", "exec", self.name(0), "ss", "-Htn", "state", "established"]
        wait_for(lambda: subprocess.check_output(sockets).count(b"\n") == 2, "their meeting")
        self.point_name_at(3)
        self.boot_at(3, 0)
        self.boot_at(2, 2)
        self.assertEqual(self.finish_all().count(0), 3, self.text)
        self.assertEqual(self.text.count(": ready"), 3, self.text)


if __name__ == "__main__":
    main_in_a_sandbox()
