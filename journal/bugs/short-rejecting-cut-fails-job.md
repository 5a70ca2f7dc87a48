# A short cut by a firewall that resets TCP failed a healthy job

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** With `--max-restarts`, resets for 1 s ended in "the launcher of node 1 is gone", though no
rank saw an error.

**Cause.** That of [rejecting-cut-loses-job](rejecting-cut-loses-job.md). Also, where only one end saw the
reset, the new call waited up to 3 s behind the old connection, since it might have come from a rival.

**Fix.** As there. Each call now carries a ticket of its process and a number, so a later call of the same
launcher replaces its connection at once, and an earlier one never does.

**Cost.** One more message between launchers for each call.

**Test.** `restart.machines.Firewalls`, `test_that_reject_for_a_moment_cost_no_restart`.
