"""Checks the checker: good histories pass, and each doctored one is blamed on the right promise."""

import json
import tempfile
import unittest
from pathlib import Path

from checker import checkpoints, judge
from checker.data import CHECKS
from checker.faults import Fault, read_faults
from checker.hearing import Hearing, Span, Subject
from checker.history import MISMATCH, OK, RECORD, UNFINISHED, WORLD, Call, Rank, read_ranks
from checker.run import Run
from driver.soak import address_space, growth

CODES = {"rank_died": 5, "rank_silent": 6, "rank_aborted": 7, "engine_lost": 8, "node_silent": 9}
FAULT_AT = 3.5


class Story:
    """Six ranks on three nodes, after three steps that began at 1, 2 and 3 s."""

    def __init__(self):
        self.ranks = [Rank(number, number // 2, 6) for number in range(6)]
        self.faults = []
        for rank in self.ranks:
            self.event(rank, "start", nodes=3)
            self.event(rank, "member", sequence=WORLD)
            for step in (1, 2, 3):
                self.call(rank, "alltoall", step, step + 0.1, step=step, value=1)

    def event(self, rank, kind, /, **fields):
        at = rank.calls[-1].end if rank.calls else 0
        rank.events.append({"event": kind, "serial": len(rank.calls), "at": at, **fields})

    def call(self, rank, name, begin, end, result=OK, step=0, value=0):
        sequence = WORLD if step and name != "atomic_fetch_add" else 0
        serial = len(rank.calls) + 1
        rank.calls.append(Call(serial, name, result, sequence, step, begin, end, 0, value))

    def doctor(self, rank, index, **changes):
        calls = self.ranks[rank].calls
        calls[index] = calls[index]._replace(**changes)

    def error(self, rank):
        return self.ranks[rank].events_of("error")[0]

    def leave(self):
        for rank in self.ranks:
            self.call(rank, "leave", 20, 20.1)
            self.call(rank, "shutdown", 20.1, 20.2)
            self.event(rank, "end")
        return self

    def fail(self, ranks, code, culprit=-1, node=-1):
        """The fourth step (call index 3) fails at 7 s, and then a later call."""
        for rank in ranks:
            self.call(rank, "alltoall", 4, 7, CODES[code], step=4)
            message = f"rank {culprit} on node {node} is gone"
            if code == "node_silent":
                message = f"node {node} has been silent to node {rank.node}"
            self.event(rank, "error", code=code, step=4, rank=culprit, node=node, message=message)
            self.error(rank.rank)["agreed"] = False
            self.call(rank, "put", 7, 7.001, CODES[code])
            self.call(rank, "shutdown", 8, 8.1)
            self.event(rank, "end")
        return self

    def succeed_instead(self, number):
        """The fourth step succeeds on this rank, and its error comes from the next call."""
        self.doctor(number, 3, result=OK)
        self.error(number)["serial"] += 1

    def broken(self, skew=0.0):
        return {each.promise for each in judge.judge(Run(self.ranks, self.faults, skew))}


def killed(in_step=False):
    """Rank 5 is killed, before the fourth step or inside it."""
    story = Story()
    if in_step:
        story.call(story.ranks[5], "alltoall", 3.4, 3.4, UNFINISHED, step=4)
    story.faults = [Fault("kill_rank", FAULT_AT, done=FAULT_AT, rank=5)]
    return story.fail(story.ranks[:5], "rank_died", 5, 2)


def cut_off(until=None):
    story = Story()
    story.faults = [Fault("cut", FAULT_AT, until, nodes=[2])]
    story.fail(story.ranks[:4], "node_silent", node=2)
    return story.fail(story.ranks[4:], "node_silent", node=0)


def large_ones_lost(story=None, first_drop=None):
    story = story or Story()
    story.faults = [Fault("drop_large", FAULT_AT, nodes=[2], peers=[0], first_drop=first_drop)]
    story.fail(story.ranks, "node_silent", node=2)
    for rank in range(6):
        story.error(rank)["message"] = "node 2 has been silent to node 0"
    return story


class Case(unittest.TestCase):
    def expect(self, story, *promises):
        self.assertEqual(story.broken(), set(promises))


class Data(Case):
    def test_every_wrong_comparison_counts(self):
        for check, (promise, _) in CHECKS.items():
            story = Story().leave()
            story.event(story.ranks[3], "wrong", check=check, bytes=1, of=8, offset=0)
            self.expect(story, promise)

    def test_allreduce_bits_must_agree(self):
        story = Story().leave()
        for rank in range(6):
            story.doctor(rank, 1, name="allreduce", value=77)
        self.expect(story)
        story.doctor(2, 1, value=78)
        self.expect(story, "P1")

    def tickets(self, values, late=None):
        story = Story()
        for rank, value in zip(story.ranks, values):
            begin = 6 if rank.rank == late else 4
            story.call(rank, "atomic_fetch_add", begin, begin + 1, step=1, value=value)
        return story.leave()

    def test_tickets(self):
        self.expect(self.tickets([3, 1, 0, 2, 5, 4], late=4))
        self.expect(self.tickets([3, 1, 0, 2, 4, 4]), "P3")
        self.expect(self.tickets([3, 1, 0, 2, 6, 4]), "P3")
        self.expect(self.tickets([3, 1, 0, 2, 5, 4], late=2), "P3")


class Errors(Case):
    def test_good_failures_pass(self):
        for story in (killed(), killed(in_step=True), cut_off()):
            self.expect(story)

    def test_late_error(self):
        story = killed()
        story.doctor(1, 3, end=FAULT_AT + 5.01)
        self.expect(story, "P4")

    def test_a_busy_rank_learns_at_its_next_call(self):
        story = killed()
        story.doctor(1, 3, begin=15, end=15.01)
        self.expect(story)
        story.doctor(1, 3, end=18)
        self.expect(story, "P4")

    def test_hung_survivor(self):
        story = killed()
        del story.ranks[1].calls[4:], story.ranks[1].events[2:]
        story.doctor(1, 3, result=UNFINISHED)
        self.expect(story, "P4")

    def test_job_outlives_a_long_cut(self):
        story = Story().leave()
        story.faults = [Fault("cut", FAULT_AT, FAULT_AT + 10, nodes=[2])]
        self.expect(story, "P4")

    def test_later_call_succeeds_or_is_slow(self):
        for change in ({"result": OK}, {"end": 8.2}):
            story = killed()
            story.doctor(1, 4, **change)
            self.expect(story, "P4")

    def test_shutdown_is_slow_or_hangs(self):
        story = killed()
        story.doctor(1, 5, end=14)
        self.expect(story, "P4")
        story = killed()
        story.doctor(1, 5, result=UNFINISHED)
        story.ranks[1].events.pop()
        self.expect(story, "P4")

    def test_wrong_cause(self):
        for change in ({"code": "rank_silent"}, {"rank": 4}, {"node": 1}, {"message": "rank 55"}):
            story = killed()
            story.error(1).update(change)
            self.expect(story, "P4")

    def test_a_ranks_node_is_named_instead_only_behind_a_second_fault(self):
        for second, named, broken in (
            ([], 2, ["P4"]),
            ([Fault("stop_engine", 1, 1.5, nodes=[0])], 2, ["P4"]),
            ([Fault("stop_engine", 7.5, nodes=[0])], 2, ["P4"]),
            ([Fault("stop_engine", 6, nodes=[0])], 2, []),
            ([Fault("stop_engine", 6, nodes=[1])], 2, ["P4"]),
            ([Fault("stop_engine", 6, nodes=[0])], 1, ["P4"]),
        ):
            story = killed()
            story.faults += second
            story.error(1).update(code="node_silent", node=named, message=f"node {named} is silent")
            self.expect(story, *broken)

    def test_after_several_faults_the_witness_must_have_missed_the_node(self):
        for witness, broken in ((0, []), (2, ["P4"])):
            story = killed()
            story.faults.append(Fault("cut_one_way", 4, nodes=[0], inward=True))
            story.error(4).update(
                code="node_silent", node=1, message=f"node 1 has been silent to node {witness}"
            )
            self.expect(story, *broken)

    def test_a_harmless_pause_takes_no_blame(self):
        story = killed()
        story.faults.append(Fault("stop_rank", 5, 6, rank=2))
        story.error(0).update(code="rank_silent", rank=2, node=1, message="rank 2 is paused")
        self.expect(story, "P4")

    def test_cut_blamed_on_a_reachable_node(self):
        story = cut_off()
        story.error(0).update(node=1, message="node 1 is silent")
        self.expect(story, "P4")

    def test_a_one_way_cut_is_blamed_on_a_path_across_it(self):
        story = cut_off()
        story.faults[0].kind = "cut_one_way"
        story.error(0).update(node=1, message="node 1 has been silent to node 2")
        self.expect(story)
        for message in ("node 1 has been silent to node 0", "node 1 is cut off"):
            story.error(0).update(message=message)
            self.expect(story, "P4")

    def test_a_lost_engine_is_named_as_such_only_on_its_node(self):
        for number, change in (
            (0, {"code": "engine_lost"}),
            (4, {"code": "node_silent", "node": 0, "message": "node 0 has been silent to node 2"}),
        ):
            story = Story()
            story.faults = [Fault("kill_engine", FAULT_AT, nodes=[2])]
            story.fail(story.ranks[:4], "node_silent", node=2)
            self.expect(story.fail(story.ranks[4:], "engine_lost", node=2))
            story.error(number).update(change)
            self.expect(story, "P4")

    def test_a_dead_node_is_not_blamed_on_an_unknown_rank(self):
        story = Story()
        story.faults = [Fault("kill_node", FAULT_AT, nodes=[2])]
        self.expect(story.fail(story.ranks[:4], "rank_died", 5, 2))
        story.error(0).update(rank=9, message="rank 9 on node 2 is gone")
        self.expect(story, "P4")

    def test_a_paused_rank_finds_its_error_on_waking(self):
        story = Story()
        story.faults = [Fault("stop_rank", FAULT_AT, 12, rank=5)]
        story.fail(story.ranks, "rank_silent", 5, 2)
        story.doctor(5, 3, end=12.9)
        self.expect(story)
        story.doctor(5, 3, end=13.1)
        self.expect(story, "P4")

    def test_a_paused_rank_gets_longer_only_while_its_engine_is_paused_too(self):
        for until, broken in ((13, []), (5, ["P4"])):
            story = Story()
            story.faults = [Fault("stop_rank", FAULT_AT, 12, rank=5)]
            story.faults.append(Fault("stop_engine", 4.9, until, nodes=[2]))
            story.fail(story.ranks, "rank_silent", 5, 2)
            story.doctor(5, 3, end=15.2)
            self.expect(story, *broken)

    def test_an_engines_pause_counts_only_beside_its_ranks_and_before_the_deadline(self):
        for rank_pause, engine_pause, end, broken in (
            ((6, 7), (6.5, 6.6), 8.59, []),
            ((6, 7), (6.5, 6.6), 8.61, ["P4"]),
            ((6, 7), (5, 5.1), 10, ["P4"]),
            ((5, 6), (6.5, 6.6), 10.9, ["P4"]),
            ((6, 12), (30, 30.1), 15.2, ["P4"]),
            ((6, 12), (11, 11.1), 15.2, ["P4"]),
        ):
            with self.subTest(rank_pause=rank_pause, engine_pause=engine_pause):
                story = killed()
                story.faults.append(Fault("stop_rank", *rank_pause, rank=1))
                story.faults.append(Fault("stop_engine", *engine_pause, nodes=[0]))
                story.doctor(1, 3, end=end)
                self.expect(story, *broken)

    def test_a_paused_node_has_five_seconds_from_waking(self):
        story = cut_off(until=12)
        story.faults[0].kind = "stop_node"
        story.doctor(5, 3, end=16.9)
        self.expect(story)
        story.doctor(5, 3, end=17.1)
        self.expect(story, "P4")

    def test_a_call_made_just_in_time_gets_no_extra_second(self):
        story = killed()
        story.doctor(1, 3, begin=FAULT_AT + 4.5, end=FAULT_AT + 5.4)
        self.expect(story, "P4")

    def test_an_earlier_pause_excuses_no_slow_call(self):
        story = killed()
        story.faults.append(Fault("stop_rank", 1, 1.5, rank=1))
        story.doctor(1, 4, end=8.2)
        self.expect(story, "P4")

    def test_only_a_started_step_may_be_awaited_after_the_error(self):
        story = killed()
        story.doctor(1, 4, name="wait", result=OK)
        self.expect(story, "P4")

    def test_every_error_names_a_fault_that_came_before_it(self):
        story = killed()
        story.faults.append(Fault("kill_rank", 7.5, rank=0))
        story.event(story.ranks[1], "error", **story.error(1) | {"serial": 5})
        self.expect(story)
        later = story.ranks[1].events[-1]
        later.update(rank=0, node=0, message="rank 0 on node 0 is gone")
        self.expect(story, "P4")

    def test_an_error_without_a_cause(self):
        story = killed()
        story.ranks[1].events.remove(story.error(1))
        self.expect(story, "P4")

    def test_no_second_fault_restarts_the_clock(self):
        for kind in ("stop_engine", "kill_engine", "stop_lane", "cut"):
            for until in (None, 6.1, 8):
                story = killed()
                story.faults.append(Fault(kind, 6, until, nodes=[0]))
                story.doctor(1, 3, end=FAULT_AT + 4.99)
                self.expect(story)
                story.doctor(1, 3, end=FAULT_AT + 5.01)
                self.expect(story, "P4")

    def test_a_stop_after_the_deadline_excuses_nothing(self):
        for kind in ("stop_engine", "stop_node"):
            story = killed()
            story.faults.append(Fault(kind, FAULT_AT + 20, FAULT_AT + 23, nodes=[0]))
            self.expect(story)
            story.doctor(1, 3, end=FAULT_AT + 24)
            self.expect(story, "P4")

    def test_a_nodes_pause_excuses_only_its_length(self):
        story = killed()
        story.faults.append(Fault("stop_node", FAULT_AT + 1, FAULT_AT + 1.1, nodes=[0]))
        story.faults.append(Fault("stop_engine", FAULT_AT + 1, FAULT_AT + 1.1, nodes=[0]))
        story.doctor(1, 3, end=FAULT_AT + 5.05)
        self.expect(story)
        story.doctor(1, 3, end=FAULT_AT + 5.15)
        self.expect(story, "P4")


class Leaving(Case):
    """Rank 5 leaves in place of the world's fourth step, while the others wait in a team."""

    def setUp(self):
        self.story = story = Story()
        story.faults = [Fault("leave", FAULT_AT, rank=5)]
        story.fail(story.ranks, "rank_aborted", 5, 2)
        for rank in range(5):
            story.doctor(rank, 3, sequence=7)
        story.doctor(5, 3, name="leave_early", sequence=0, step=0)

    def test_it_is_found_after_four_silence_limits(self):
        for seconds, broken in ((12.9, []), (13.1, ["P4"])):
            for rank in range(6):
                self.story.doctor(rank, 3, end=FAULT_AT + seconds)
            self.expect(self.story, *broken)

    def test_a_step_of_the_world_finds_it_sooner(self):
        self.story.doctor(1, 3, end=9.1)
        for rank in range(5):
            self.expect(self.story)
            self.story.doctor(rank, 3, sequence=WORLD)
        self.expect(self.story, "P4")

    def test_a_crash_keeps_its_own_deadline(self):
        self.story.faults.append(Fault("kill_rank", 4, rank=0))
        self.story.doctor(1, 3, end=9.1)
        self.expect(self.story, "P4")

    def test_the_error_names_it(self):
        self.story.error(2).update(rank=4, message="rank 4 aborted: rank 5 is leaving")
        self.expect(self.story)
        self.story.error(2).update(message="rank 4 aborted")
        self.expect(self.story, "P4")

    def test_only_the_step_that_meets_it_is_a_mismatch(self):
        for sequence, step, broken in ((WORLD, 4, []), (WORLD, 5, ["P7"]), (7, 4, ["P7"])):
            for rank in range(5):
                self.story.doctor(rank, 3, result=MISMATCH, sequence=sequence, step=step)
                self.story.error(rank)["serial"] = 5
            self.expect(self.story, *broken)

    def test_the_step_that_meets_it_can_be_started_but_cannot_succeed(self):
        self.story.error(1)["serial"] = 5
        for name, broken in (("start", []), ("wait", ["P5", "P7"])):
            self.story.doctor(1, 3, name=name, result=OK, sequence=WORLD)
            self.expect(self.story, *broken)


class WhoHeardWhom(unittest.TestCase):
    def gaps(self, *faults, subject=Subject(2), halts=None):
        spans = [Span(fault.at, fault.end, fault) for fault in faults]
        gaps = Hearing(3, Story().ranks, spans, halts or {}).gaps()
        return {(gap.observer, gap.begin, gap.end) for gap in gaps if gap.subject == subject}

    def test_any_fault_of_a_node_hides_it_from_all(self):
        for kind in ("stop_engine", "stop_lane", "stop_node", "cut", "cut_one_way"):
            for inward in (False, True):
                fault = Fault(kind, 1, 3, nodes=[2], inward=inward)
                self.assertEqual(self.gaps(fault), {(0, 1, 3), (1, 1, 3), (2, 1, 3)})

    def test_a_dead_link_is_bypassed_while_a_third_engine_runs(self):
        link = Fault("cut", 1, 9, nodes=[2], peers=[0])
        self.assertEqual(self.gaps(link), set())
        self.assertEqual(self.gaps(link, Fault("stop_lane", 2, 3, nodes=[1])), set())
        self.assertIn((0, 2, 3), self.gaps(link, Fault("stop_engine", 2, 3, nodes=[1])))
        self.assertIn((0, 4, 9), self.gaps(link, halts={1: 4}))

    def test_old_news_keeps_its_date(self):
        pause = Fault("stop_rank", 2, 6, rank=5)
        gaps = self.gaps(Fault("cut", 1, 3, nodes=[0]), pause, subject=Subject(2, 5))
        self.assertEqual(gaps, {(0, 1, 3), (0, 2, 6), (1, 2, 6), (2, 2, 6)})


class Silences(Case):
    def test_the_clock_runs_from_a_pause_that_leads_into_the_crash(self):
        for pause, broken in (
            (Fault("stop_rank", 1.9, 3.6, rank=5), ["P4"]),
            (Fault("stop_rank", 1.9, 3.4, rank=5), []),
            (Fault("stop_rank", 1.9, 3.6, rank=4), []),
        ):
            story = killed()
            story.faults.append(pause)
            self.expect(story, *broken)

    def test_pauses_in_turn_must_end_the_job(self):
        story = Story().leave()
        story.faults = [Fault("stop_rank", 4, 6, rank=5), Fault("stop_engine", 5.8, 7.8, nodes=[2])]
        self.expect(story)
        story.faults.append(Fault("cut", 7.6, 9.6, nodes=[2]))
        self.expect(story, "P4")
        story.faults[2] = Fault("cut", 8, 10, nodes=[2])
        self.expect(story)

    def test_one_observer_that_misses_a_rank_for_too_long_ends_the_job(self):
        for until, broken in ((8.5, []), (8.7, ["P4"])):
            story = Story().leave()
            story.faults = [Fault("stop_rank", 4, 7, rank=5), Fault("cut", 6.8, until, nodes=[0])]
            self.expect(story, *broken)

    def test_four_seconds_are_enough_only_for_a_fault_alone(self):
        story = Story().leave()
        story.faults = [Fault("stop_rank", 4, 8.1, rank=5)]
        self.expect(story, "P4")
        story.faults.append(Fault("cut", 5, 6, nodes=[0]))
        self.expect(story)

    def test_a_single_pause_that_ended_the_job_starts_the_clock(self):
        story = cut_off(until=FAULT_AT + 3)
        story.doctor(1, 3, end=FAULT_AT + 5.01)
        self.expect(story, "P4")

    def test_a_node_that_has_halted_is_unheard(self):
        for end, broken in ((11.8, []), (12.1, ["P4"])):
            story = cut_off(until=6.6)
            story.faults.append(Fault("cut", 6.9, 8, nodes=[0]))
            for rank in (0, 1):
                story.doctor(rank, 3, end=end)
            self.expect(story, *broken)

    def test_a_dead_link_has_five_seconds_in_which_nothing_else_is_wrong(self):
        for others, due in (([], 8.5), ([Fault("stop_rank", 5, 6, rank=2)], 11)):
            for late, broken in ((-0.01, []), (0.01, ["P4"])):
                story = Story()
                story.faults = [Fault("cut", FAULT_AT, nodes=[2], peers=[0]), *others]
                story.fail(story.ranks, "node_silent", node=2)
                for rank in range(6):
                    story.error(rank)["message"] = "node 2 has been silent to node 0"
                story.doctor(1, 3, end=due + late)
                self.expect(story, *broken)

    def test_the_loss_of_large_datagrams_has_five_seconds_from_the_call_that_it_stops(self):
        for end, broken in ((8.99, []), (9.01, ["P4"])):
            story = large_ones_lost()
            story.doctor(1, 3, end=end)
            self.expect(story, *broken)

    def test_or_from_the_first_that_was_lost_unless_all_ranks_were_waiting_by_then(self):
        for first_drop, last_entry, due in ((3.6, 4, 9), (5, 6, 10), (5, 4, 9)):
            for late, broken in ((-0.01, []), (0.01, ["P4"])):
                story = large_ones_lost(first_drop=first_drop)
                story.doctor(5, 3, begin=last_entry)
                story.doctor(1, 3, end=due + late)
                self.expect(story, *broken)

    def test_a_slow_call_that_succeeds_has_not_needed_the_dead_link(self):
        for end, broken in ((8.99, []), (9.01, ["P4"])):
            story = Story()
            story.call(story.ranks[1], "flush", 3.4, 5.6)
            large_ones_lost(story).doctor(0, 3, end=end)
            self.expect(story, *broken)

    def test_a_rank_that_enters_late_puts_off_no_error(self):
        story = large_ones_lost(first_drop=4)
        story.doctor(5, 3, begin=6)
        story.doctor(1, 3, end=9.01)
        self.expect(story, "P4")

    def test_a_second_dead_link_puts_off_no_error(self):
        for end, broken in ((8.49, []), (8.51, ["P4"])):
            story = Story()
            story.faults = [Fault("cut", FAULT_AT, nodes=[2], peers=[0])]
            story.faults.append(Fault("drop_large", 5, nodes=[1], peers=[0]))
            story.fail(story.ranks, "node_silent", node=2)
            for rank in range(6):
                story.error(rank)["message"] = "node 2 has been silent to node 0"
            story.doctor(1, 3, end=end)
            self.expect(story, *broken)

    def test_two_short_pauses_may_end_the_job_only_back_to_back_on_one_rank(self):
        for second, broken in (
            (Fault("stop_engine", 5.59, 7, nodes=[2]), []),
            (Fault("stop_engine", 5.61, 7, nodes=[2]), ["P7"]),
            (Fault("stop_engine", 5.4, 7, nodes=[1]), ["P7"]),
        ):
            story = cut_off(until=FAULT_AT + 2)
            story.faults.append(second)
            self.expect(story, *broken)

    def test_a_suspended_job_must_resume(self):
        for story, broken in ((Story().leave(), []), (cut_off(), ["P7"])):
            story.faults = [Fault("stop_job", FAULT_AT, FAULT_AT + 9, nodes=[0, 1, 2])]
            self.expect(story, *broken)


class Agreement(Case):
    def test_success_before_a_member_entered(self):
        story = Story().leave()
        story.doctor(4, 1, begin=2.15, end=2.2)
        self.expect(story, "P5")
        self.assertEqual(story.broken(skew=0.1), set())

    def test_success_although_a_member_never_entered(self):
        story = killed()
        for rank in range(5):
            story.succeed_instead(rank)
        self.expect(story, "P5")

    def test_success_without_the_victims_vote(self):
        story = killed(in_step=True)
        for rank in range(5):
            story.succeed_instead(rank)
        self.expect(story)  # In a step without bytes the victim could vote on entry.
        for name in ("alltoall", "gatherv", "scatter", "broadcast"):
            story.doctor(0, 3, name=name, value=1)
            self.expect(story, "P5")

    def test_survivors_disagree(self):
        story = killed(in_step=True)
        story.succeed_instead(2)
        self.expect(story, "P6")

    def test_a_mismatch_on_one_survivor_is_no_failure_on_another(self):
        story = killed(in_step=True)
        story.succeed_instead(2)
        story.doctor(2, 3, name="mismatch", result=MISMATCH)
        self.expect(story, "P6")

    def test_a_paused_rank_owes_the_same_verdict(self):
        story = Story()
        story.faults = [Fault("stop_rank", FAULT_AT, 6.9, rank=5)]
        self.expect(story.fail(story.ranks, "rank_silent", 5, 2))
        story.succeed_instead(5)
        self.expect(story, "P6")

    def test_the_ranks_of_a_paused_node_agree(self):
        story = cut_off(until=6.9)
        story.faults[0].kind = "stop_node"
        story.succeed_instead(4)
        self.expect(story, "P6")
        story.succeed_instead(5)
        self.expect(story)

    def test_only_a_short_cut_during_the_settling_splits_the_verdict(self):
        for at, broken in ((6, []), (4, ["P6"]), (7.5, ["P6"])):
            story = killed(in_step=True)
            story.faults.append(Fault("cut", at, at + 1, nodes=[1]))
            story.succeed_instead(2)
            story.succeed_instead(3)
            self.expect(story, *broken)

    def test_a_long_cut_that_healed_before_the_settling_splits_no_verdict(self):
        for until, broken in ((6, []), (5.4, ["P6"])):
            story = killed(in_step=True)
            story.faults.append(Fault("cut", 3.1, until, nodes=[1]))
            story.succeed_instead(2)
            story.succeed_instead(3)
            self.expect(story, *broken)

    def test_a_node_may_differ_if_its_cut_healed_after_the_others_had_left(self):
        for left, broken in ((4.1, []), (5.45, ["P6"])):
            story = Story()
            story.faults = [Fault("cut", 3.1, 5.4, nodes=[2])]
            story.fail(story.ranks[4:], "node_silent", node=0)
            for rank in story.ranks[:4]:
                story.call(rank, "leave", 4, left, step=4)
                story.event(rank, "end")
            self.expect(story, *broken)

    def test_a_fault_touches_a_node_until_one_second_before_the_first_halt(self):
        for until, broken in ((5.9, []), (5.7, ["P6"])):
            story = killed(in_step=True)
            story.faults = [Fault("kill_rank", 6.8, rank=5), Fault("cut", 5, until, nodes=[1])]
            story.succeed_instead(2)
            story.succeed_instead(3)
            self.expect(story, *broken)

    def test_untouched_nodes_may_differ_on_leaving_only_after_several_faults(self):
        for second, broken in (([], ["P6"]), ([Fault("cut", 4, 5, nodes=[2])], [])):
            story = killed(in_step=True)
            story.faults += second
            for rank in range(6):
                story.doctor(rank, 3, name="leave")
            story.succeed_instead(0)
            story.succeed_instead(1)
            self.expect(story, *broken)

    def test_a_cut_from_a_lost_node_splits_no_verdict(self):
        story = Story()
        story.call(story.ranks[4], "alltoall", 3.4, 3.4, UNFINISHED, step=4)
        story.call(story.ranks[5], "alltoall", 3.4, 3.4, UNFINISHED, step=4)
        story.faults = [Fault("kill_node", FAULT_AT, nodes=[2])]
        story.faults.append(Fault("cut_one_way", 3.4, nodes=[2], peers=[1]))
        self.expect(story.fail(story.ranks[:4], "node_silent", node=2))
        story.succeed_instead(0)
        story.succeed_instead(1)
        self.expect(story, "P6")

    def test_nodes_that_say_agreed_have_no_excuse(self):
        story = cut_off()
        story.succeed_instead(4)
        story.succeed_instead(5)
        for rank in range(4):
            story.error(rank)["agreed"] = True
        self.expect(story)
        story.error(4)["agreed"] = True
        self.expect(story, "P6")

    def test_step_numbers_differ(self):
        for number in (5, 0):
            story = killed()
            story.error(2)["step"] = number
            self.expect(story, "P6")

    def test_across_a_cut_only_a_call_of_many_steps_has_two_numbers(self):
        story = cut_off()
        story.error(4)["step"] = story.error(5)["step"] = 5
        self.expect(story, "P6")
        for rank in range(6):
            story.doctor(rank, 3, name="allreduce")
        self.expect(story)

    def test_only_a_whole_cut_off_node_may_differ(self):
        story = cut_off()
        story.succeed_instead(4)
        self.expect(story, "P6")
        story.succeed_instead(5)
        self.expect(story)
        story.succeed_instead(0)
        story.succeed_instead(1)
        self.expect(story, "P6")

    def test_success_although_blocks_are_missing_elsewhere(self):
        story = cut_off()
        story.event(story.ranks[0], "remains", sequence=WORLD, step=4, whole=False)
        self.expect(story)
        story.succeed_instead(4)
        story.succeed_instead(5)
        self.expect(story, "P5")

    def test_a_plan_is_entered_by_its_start(self):
        story = Story()
        for rank in story.ranks:
            story.call(rank, "start", 4, 4.01, step=4)
            story.call(rank, "wait", 5 + rank.rank, 5.1 + rank.rank, step=4)
        self.expect(story.leave())
        story.doctor(3, 3, begin=6, end=6.01)
        self.expect(story, "P5")

    def test_overwritten_calls_are_not_missed(self):
        story = Story().leave()
        del story.ranks[1].calls[0]
        self.expect(story)

    def test_a_history_that_begins_with_a_wait_has_lost_the_steps_behind_its_start(self):
        story = Story()
        for rank in story.ranks:
            story.call(rank, "start", 4, 4.01, step=4)
            story.call(rank, "barrier", 4.02, 4.1, step=5)
            story.call(rank, "wait", 4.2, 4.3, step=4)
            story.call(rank, "barrier", 4.4, 4.5, step=6)
        del story.leave().ranks[1].calls[:5]
        self.expect(story)
        story.doctor(1, 1, begin=4.6, end=4.7)
        self.expect(story, "P5")


class NoFalseAlarm(Case):
    def test_error_without_a_fault(self):
        story = cut_off()
        story.faults = []
        self.expect(story, "P7")

    def test_error_before_the_fault(self):
        story = killed()
        story.faults = [Fault("kill_rank", 7.5, rank=5)]
        self.expect(story, "P7", "P4")

    def test_two_seconds_are_harmless_and_three_may_not_be(self):
        self.expect(cut_off(until=FAULT_AT + 2), "P7")
        self.expect(cut_off(until=FAULT_AT + 3))
        story = Story().leave()
        story.faults = [Fault("cut", FAULT_AT, FAULT_AT + 3, nodes=[2])]
        self.expect(story)

    def test_an_error_comes_no_sooner_than_two_seconds_into_a_cut(self):
        for at, broken in ((4.9, []), (5.1, ["P7"])):
            story = cut_off()
            story.faults[0].at = at
            self.expect(story, *broken)

    def test_a_muted_node_and_then_another_cut_off(self):
        for peers in ([], [1, 2]):
            story = cut_off()
            story.faults = [Fault("cut_one_way", 2, 3.98, nodes=[0], peers=peers)]
            story.faults.append(Fault("cut", 3.88, 5.78, nodes=[2]))
            self.expect(story, "P7")

    def test_pauses_at_the_ends_of_a_link_do_not_add_up_but_its_cuts_do(self):
        for kind, peers, broken in (("stop_node", ([], []), ["P7"]), ("cut", ([2], [0]), [])):
            story = cut_off()
            story.faults = [Fault(kind, 2, 4, nodes=[0], peers=peers[0])]
            story.faults.append(Fault(kind, 3.9, 5.9, nodes=[2], peers=peers[1]))
            for rank in range(6):
                story.error(rank).update(node=2, message="node 2 has been silent to node 0")
            self.expect(story, *broken)

    def test_a_gap_that_the_job_outlived_allows_no_later_error(self):
        story = cut_off()
        story.faults = [Fault("cut", -2, 1, nodes=[2])]
        self.expect(story, "P7")

    def test_hang_without_a_fault(self):
        self.expect(Story(), "P7")

    def test_mismatch_exactly_where_ranks_disagreed(self):
        for change in ({"result": MISMATCH}, {"name": "mismatch"}):
            story = Story().leave()
            story.doctor(0, 0, **change)
            self.expect(story, "P7")

    def test_only_a_destroyed_node_may_lack_histories(self):
        story = cut_off()
        del story.ranks[4:]
        self.expect(story, "P7")
        story.faults = [Fault("destroy_node", FAULT_AT, nodes=[2])]
        self.expect(story)


class Checkpoints(unittest.TestCase):
    """Two ranks. Attempt 1 saves three checkpoints, of which only rank 0 hears of the second."""

    def setUp(self):
        self.lives = []
        for rank, confirmed in ((0, 2), (1, 1)):
            life = self.live(1, rank, restores=(0, 0))
            for sequence in (1, 2, 3):
                self.save(life, sequence, 1 + sequence / 10, sequence <= confirmed)

    def live(self, attempt, rank, restores, **changes):
        restored = {"attempt": restores[0], "sequence": restores[1], "whole": True, "at": attempt}
        restored["step"] = 100 - restores[1] if restores[0] else None
        events = [{"event": "start", "rank": rank, "ranks": 2}]
        events += [{"event": "attempt", "attempt": attempt}]
        self.lives.append([*events, {"event": "restored"} | restored | changes])
        return self.lives[-1]

    def save(self, life, sequence, at, confirmed=True):
        life.append({"event": "saving", "sequence": sequence, "step": 100 - sequence, "at": at})
        if confirmed:
            life.append({"event": "confirmed", "sequence": sequence, "at": at})

    def expect(self, *complaints):
        run = checkpoints.Restarts([checkpoints.Life(events) for events in self.lives])
        found = checkpoints.judge(run)
        self.assertEqual(len(found), len(complaints), found)
        for violation, complaint in zip(found, complaints):
            self.assertIn(complaint, violation.text)

    def test_a_restore_is_no_older_than_what_any_rank_was_told(self):
        for name, complaints in (
            ((1, 2), []),
            ((1, 3), []),
            ((1, 1), ["was confirmed"]),
            ((0, 0), ["was confirmed"]),
            ((1, 4), ["not every rank"]),
        ):
            self.setUp()
            self.live(2, 0, name)
            self.expect(*complaints)

    def test_a_restore_confirms_its_checkpoint(self):
        self.live(2, 0, (1, 3))
        self.live(3, 0, (1, 2))
        self.expect("was confirmed")

    def test_a_later_attempt_outranks_a_higher_number(self):
        for rank in (0, 1):
            self.save(self.live(2, rank, (1, 2)), 1, 2.1)
        self.live(3, 0, (1, 3))
        self.expect("was confirmed")

    def test_ranks_restore_the_same(self):
        self.live(2, 0, (1, 2))
        self.live(2, 1, (1, 3))
        self.expect("different checkpoints")

    def test_wrong_bytes_or_step(self):
        self.live(2, 0, (1, 2), whole=False)
        self.live(2, 1, (1, 2), step=7)
        self.expect("wrong bytes", "step 7")

    def test_a_failed_restore_changes_nothing(self):
        self.live(2, 0, (1, 2), event="not_restored", untouched=False)
        self.expect("changed the arrays")

    def test_a_confirmation_needs_every_rank(self):
        self.save(self.lives[0], 4, 1.4)
        self.expect("confirmed without")

    def test_two_attempts_run_at_once(self):
        for life in self.lives:
            self.save(life, 4, 2.5)
        self.live(2, 0, (1, 4))
        self.expect("while a later", "while a later")


class Files(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_a_wrapped_history_cut_short_by_a_kill(self):
        events = [{"event": "start", "rank": 0, "node": 0, "ranks": 1}]
        events += [{"event": "name", "name": "barrier"}]
        text = "".join(json.dumps(event) + "\n" for event in events)
        (self.folder / "0.events").write_text(text + '{"event": "wro')
        records = [RECORD.pack(n, 0, OK, WORLD, n, n * 10**6, 500_000, 0, 0) for n in (3, 2)]
        (self.folder / "0.calls").write_bytes(b"".join(records) + b"\x04")
        calls = read_ranks(self.folder)[0].calls
        self.assertEqual([(c.name, c.end) for c in calls], [("barrier", 2.5), ("barrier", 3.5)])

    def test_an_empty_folder_does_not_pass(self):
        self.assertRaisesRegex(ValueError, "no history", read_ranks, self.folder)

    def test_bad_fault_descriptions(self):
        path = self.folder / "faults"
        for line, complaint in (
            ('{"kind": "flood", "at": 1}', "unknown kind"),
            ('{"kind": "cut", "at": 1}', "nodes"),
            ('{"kind": "cut", "at": 1, "node": 2}', "node"),
        ):
            path.write_text(line)
            self.assertRaisesRegex(ValueError, complaint, read_faults, path)


class Soak(unittest.TestCase):
    def test_a_leak_is_growth_and_a_warm_up_is_not(self):
        self.assertEqual(growth([{"x": n} for n in range(40)], "x"), 20)
        self.assertEqual(growth([{"x": min(n, 9)} for n in range(40)], "x"), 0)

    def test_one_low_sample_hides_no_leaked_descriptor(self):
        counts = [6] * 20 + [7] * 19 + [5]
        self.assertEqual(growth([{"descriptors": n} for n in counts], "descriptors"), 1)

    def test_overlapping_parts_count_beyond_twice_their_bytes(self):
        lines = [f"{n}0000000-{n}{n:02x}00000 r--s 0 00:01 7  /memfd:landfall-heap (deleted)\n"
                 for n in range(1, 9)]
        self.assertEqual(address_space("".join(lines), False)["VmSize"], (36 - 2 * 8) << 10)

    def test_files_are_counted_since_their_first_mappings_are_not(self):
        lines = [f"{n}00000-{n + 1}00000 r--s 0 00:01 {n // 2}  /memfd:landfall-heap (deleted)\n"
                 for n in range(2, 8)]
        self.assertEqual(address_space("".join(lines), False)["files"], 3)

    def test_a_part_of_a_ranks_memory_counts_when_it_repeats_or_reaches_further(self):
        def space(*parts):
            lines = [f"{n + 1}00000-{n + 2}00000 {access} {mebibyte}00000 00:01 {file}  "
                     "/memfd:landfall-heap (deleted)\n"
                     for n, (access, mebibyte, file) in enumerate(parts)]
            sample = address_space("".join(["1000-3000 rw-p 0 00:00 0\n", *lines]), True)
            return sample["VmSize"], sample["private area"]

        own, neighbours = ("rw-s", 2, 7), ("r--s", 5, 8)
        self.assertEqual(space(own, neighbours), (8, 3072))
        self.assertEqual(space(own, neighbours, neighbours), (8 + 1024, 3072))
        self.assertEqual(space(own, ("rw-s", 3, 7)), (8, 4096))


if __name__ == "__main__":
    unittest.main()
