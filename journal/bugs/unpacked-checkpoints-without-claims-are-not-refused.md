# Checkpoints that were unpacked without their claims were not noticed

**Found by** an independent tester (a model).

**How it showed.** A backup of only the `checkpoint-*` folders was unpacked where another run of that name had made several shifts. The job went on from that run's state, with status 0.

**Cause.** A checkpoint whose claim was missing counted as the folder's own.

**Fix.** Each claim and record has a lineage: the number and id of its claim and of all before it. A folder is refused if its newest lineage has another id under a checkpoint's number.
The record has it too, so that it survives a copy without claims. A run's own older backup agrees with it.

**Folders of 0.5.0.** 0.5.0 kept the ids of removed claims only among the numbers of runs, and none for a job that could restart. So a stranger under such a number looks the same as the run's own older backup.
So does a backup of 0.5.0 whose number is above all that the folder has. Both passed at first. Now a checkpoint that no claim or lineage ties to the others is refused until `--resume-as`,
which costs a sound copy of 0.5.0 without claims that one command.

**Not chosen.** Listing only the checkpoints that a claim found would refuse a run's own older backup. One id for the whole run would pass two branches of it.

**Cost.** 16 bytes for each shift or restart, in each claim and record. The format stays 1, since older readers skip the field.

**Test.** `restart.owners.CopiesWithoutClaims`.
