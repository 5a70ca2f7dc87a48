# A late third member turned a plan's `mismatch` into an abort

**Open.** For a leaver that holds many teams or plans: see Cost. The expected failure is
`known.leaving-member-turns-mismatch-into-abort`.

**Found by** an independent tester (a model), part: leads.

**How it showed**. One member destroys a plan and leaves, a second starts it, and a third computes for over 0.75 s
first. The job was aborted, where both should get `mismatch`.

**Cause**. A step that waits while a member is leaving gives up after a quarter of the silence limit. It could not
tell that the leaver's farewell had voted, and that only the third member was missing.

**Fix**. A rank that leaves adds the teams and plans that it still holds to a Bloom filter, which heartbeats spread
beside the leaving ranks. A plan's step gives up only if the filter has that plan.

Dropped: a longer limit only moves the bug, and delays the error where the leaver still holds the plan. A leaver that
keeps quiet until its farewells are decided turns other waits for it into deadlocks. One bit for "holds no plan" fails
a leaver that holds another plan.

**Cost**. Heartbeats grow by 64 bytes while a rank is leaving. The filter's false positives behave as before: by
calculation 1 plan in 500 where the leavers hold 30 teams and plans, and 1 in 10 where they hold 100.

**Test**. `system.LeavingAPlan.*` (`ThatItDestroyedIsAMismatchHoweverLateAThirdMemberIs`).
