# A rebooted machine that heard only the spare ran member 1 in one job with the others' member 3

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** Two nodes and a spare looped over three seeds. In member 2 one machine rebooted and began its loop again, and the other node's
launcher was killed. The next job mixed seeds 1 and 3, with a wrong hash and status 0. 0.4.0 failed with an error.

**Cause.** The [fix for a wait without end](wary-launchers-wait-for-ever.md) no longer took an unused spare as a sign of a run under way.

**Fix.** That part of it is undone.

**Cost.** A run in new sessions whose nodes have different commands [fails](early-launcher-in-new-session-is-suspected.md) if it meets the last run's spare.

**Test.** `restart.runs.RebootsBesideSpares`.
