# Rebooted machines caught up by one try, and ran member 1 in one job with the survivor's member 2

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** A script looped over an exported `SEED`, and within that over an exported `TRY`. Two machines rebooted in member 2. Their
second try of member 1 joined the survivor's second of member 2, with a wrong hash and status 0. 0.4.0 has it too.

**Cause.** The [fix for retry loops](retry-loop-never-runs-again.md) took one changed value as proof that a machine was exactly one run behind.

**Fix.** That fix is undone.

**Cost.** Such retry loops fail again, with an error.

**Test.** `restart.runs.Reboots`, `test_join_no_other_member_at_the_same_try`.
