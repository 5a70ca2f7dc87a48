# A machine that rebooted in member 2 ran member 1 in one job with the others' member 3

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Two nodes and a spare looped over seeds. One node rebooted and began its loop again. Its launcher waited for member 2 to
end, and then joined member 3, with status 0. 0.4.0 has it too.

**Cause.** The nodes of a first attempt may have any commands, and the success of member 2 had removed the others' notes.

**Fix.** A launcher remembers that it came to a live run whose nodes all had one other command. Unless its own session has moved on from a
job, it then begins no job with a node whose command differs from its own. It waits, and the others time out. If it failed, its loop's
next member would meet theirs with nothing to tell them apart.

**Cost.** Such a launcher must be started again to join a run whose nodes do have different commands.

**Not covered.** A machine that returns only once the run is ending, or to nodes with commands of their own, looks like one that is early
for the next run. That is the [form with a new session](identical-runs-mix.md).

**Test.** `restart.runs.Reboots`: `test_in_a_later_member_join_none_after_it`.
