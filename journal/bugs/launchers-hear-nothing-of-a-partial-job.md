# The launchers heard of no checkpoint of a job with only some of their ranks

**Found by** an independent tester (a model), in four forms.

| How it showed | Harm |
|---|---|
| A model used all ranks on four nodes, and left one idle on three. Back on four, it restored step 20 from memory after step 210 was confirmed. | Lost steps, status 0 |
| Beside an output server and a full disk, a restart began at step 0 after three confirmed checkpoints. | Lost steps, status 0 |
| No checkpoint counted as progress, so the third crash of a long run ended it. | Job ended |
| A shrunken job never grew again. | Slow |

**Cause.** A launcher holds only checkpoints that have all of its ranks. Other jobs skipped the launcher altogether, so it neither knew that they had checkpoints, nor that its own had become old.

**Fix.** Each rank tells its launcher of each confirmed checkpoint, a restore's too, and asks it before a restore.
`Headway`, which every status already carries, has for each name the last attempt with such a checkpoint. `choose_base` drops a checkpoint in memory that this outdates, and keeps the name.
From there the path is the one of a checkpoint whose holders are lost: the restore takes the disk, or fails. A job that is asked to grow first waits for the disk, and goes on at its size if that fails.

A second tester (a model) found the mirror image. A job had all ranks only while it was small, grew beside a full disk, and the larger job took an old step from there.
So every job with a folder waits for the disk before it moves, once its run has had such a checkpoint.

That tester also found a new bug in the fix: a growth stopped two coupled jobs at different steps. So a run grows only if one such job has had checkpoints, and none leaves a slow machine.

| Option | Outcome |
|---|---|
| Compare memory with the folder in each restore | A restart from memory would wait for a stalled disk. |
| Let launchers hold such pieces | The ledger counts whole nodes, and a server's node has no ranks to store or to fetch. That is a feature. |
| Tell the launcher before the commit | A crash within the first checkpoint would end the run as one that has lost a checkpoint. |

**Cost.** Two more messages a rank and checkpoint, to its own launcher. A job that dies before any of its confirmed checkpoints has reached the disk now fails, where it began afresh.

**Left.** If all of a job's ranks are with one launcher, and that dies within a message's time of the attempt's first checkpoint, the others have not heard of it.
A growth that fails uses a restart, since only a checkpoint in memory tells that an attempt has made no new one.

**Test.** `restart.unheld.*`. All its cases fail without their fix.
