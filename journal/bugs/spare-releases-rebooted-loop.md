# A rebooted machine gave up with the spare, and its member 2 then joined the others' member 4

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** As [before](rebooted-loop-joins-next-member.md), with one more member in the loop. The hash was wrong, with status 0.

**Cause.** The waiting launcher does not turn spares away, and followed one that had timed out. Its successor knew nothing of the matter.

**Fix.** It follows no launcher with another command.

**Cost.** None.

**Test.** `restart.runs.Reboots`, `test_in_a_later_member_join_none_after_it`, which now has a fourth member.
