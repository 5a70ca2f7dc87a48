# A spare could not stand in for a member once all members were lost

**Found by** an independent tester (a model).

**How it showed.** Both members of a job with a folder were killed, and one was started again. It and the spare had the votes, but failed with "too few launchers remember the job".

**Cause.** [Going back to the disk](spare-keeps-job-from-disk.md) wanted the record of every member.

**Fix.** One is enough. It proves that attempt broken, and no later roll can drop voters that this member knew nothing of. All are still needed if one that is there says that its ranks had left,
or that the other of two members may cast its vote. The model of the votes finds two attempts at once without the last rule.

**Cost.** A launcher of two that leaves first waits for its record to reach the disk.

**Another form.** Members that were killed between two jobs of a script had recorded that their ranks had left. Under `LANDFALL_RERUN=on` that no longer rules out a restart.

**Tests.** `restart.LoneSpares.StandInForAMemberThatHasNoSuccessor` and `LetAScriptGoOnThatMayRerunItsJobs`.
