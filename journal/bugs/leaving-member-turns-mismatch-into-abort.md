# A late third member turned a plan's `mismatch` into an abort

**Found by** an independent tester (a model), part: leads.

**How it showed**. One member destroys a plan and leaves, a second starts it, and a third computes for over 0.75 s
first. The job was aborted, where both should get `mismatch`.

**Cause**. A step that waits while a member is leaving gives up after a quarter of the silence limit. It could not
tell that the leaver's farewell had voted, and that only the third member was missing.

**Fix**. A rank that leaves adds its undecided farewells to a Bloom filter, which heartbeats spread beside the leaving
ranks. A plan's step gives up only for a leaver whose farewell the filter does not have.

The first fix put the teams and plans that the leaver still held into the filter. Its false positives then aborted the
job: 1 plan in 10 where the leavers held 100.

Dropped: a longer limit only moves the bug, and delays the error where the leaver still holds the plan. A leaver that
keeps quiet until its farewells are decided turns other waits for it into deadlocks. One bit for "holds no plan" fails
a leaver that holds another plan.

**Cost**. Heartbeats grow by 64 bytes while a rank is leaving. A false positive now hits a program that waits for a
plan which a leaver holds and never starts, if the leavers have dozens of undecided farewells. The deadlock detector then
ends that wait, as it does any other that cannot end, and so not while a rank only polls.

**Test**. `system.LeavingAPlan.*` (`ThatItDestroyedIsAMismatchHoweverLateAThirdMemberIs`).
