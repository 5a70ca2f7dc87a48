# `--resume-as` failed half way, and stranded the run

**Found by** an independent tester (a model).

**How it showed.** A trial had left `DIR/NAME`. The command changed the owner and failed to rename the folder, so neither name got the checkpoints.

**Cause.** Its claim and its rename took effect apart.

**Fix.** The claim counts only in a folder that has the new name, so the rename does all. A trial's idle claims are removed first. Any other file there is an error before anything has changed.

**Cost.** None.

**Test.** `restart.owners.Adoptions`, which also kills the command before each rename.
