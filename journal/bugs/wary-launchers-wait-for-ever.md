# Two launchers that had each seen an earlier run waited for each other for ever

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** A run's nodes were killed, and its spare still waited. The next run began in new sessions, with an argument for each node. Its
launchers neither started nor timed out. 0.4.0 did not hang.

**Cause.** Each [took itself for a rebooted machine](rebooted-loop-joins-next-member.md) and turned the other away, which restarts the timeout.

**Fix.** The timeout is not restarted for a launcher that turns this one away in turn.

**Tried and failed.** Not counting a spare that has been in no attempt as a sign of a run under way. The next run then started, but that
[gave a wrong result](idle-spare-lets-rebooted-loop-mix.md), and was undone.

**Cost.** If any launcher of the old run was still there, even an unused spare,
[the new run fails](early-launcher-in-new-session-is-suspected.md) at the timeout.

**Test.** `restart.runs.Leftovers`.
