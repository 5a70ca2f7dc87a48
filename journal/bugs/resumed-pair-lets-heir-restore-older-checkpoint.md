# A pair that resumed on a read-only disk let an heir restore an older checkpoint

**Found by** an independent tester (a model).

**How it showed.** Machine 1 of two had a read-only disk, left a spare as its heir, rebooted and rejoined. After a crash and a repair of that disk, it and the heir restored step 1, though step 2 was confirmed.

**Cause.** A new rule let a successor rejoin its pair on an outdated record, unless a third launcher had been its heir. That fact could not reach the disk, so the reboot took it.

**Fix.** The rule is undone. A sound one would have to keep the doubt in the vote, for every later successor too.

**Cost.** Such a pair does not resume. In 0.5.0 it did, unless the machine was rebooted.

**Test.** None for the whole sequence, which the tester's script ran. `restart.KnownIssues.ADeadDiskKeepsASuccessorOutOfAPair` fails with the rule. The test of a successor on real processes now has three nodes.
