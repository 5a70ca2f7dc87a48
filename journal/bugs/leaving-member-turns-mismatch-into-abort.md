# A late third member turns a plan's `mismatch` into an abort

**Open.**

**Found by** an independent tester (a model), part: leads.

**How it shows.** One member destroys a plan and leaves, a second starts it, and a third computes for over 0.75 s
first. The job is aborted, where both should get `mismatch`.

**Cause.** A step that waits while a member is leaving gives up after a quarter of the silence limit. It cannot
tell that the leaver's farewell has voted, and that only the third member is missing.

**Thought through, and dropped.** A longer limit only moves it, and delays the error where the leaver still holds
the plan. A leaver that keeps quiet until its farewells are decided would turn other waits for it into deadlocks.

**Left to try.** Heartbeats could say, beside "leaving", that the rank holds no plan.

**Test.** `known.leaving-member-turns-mismatch-into-abort`, which is expected to fail.
