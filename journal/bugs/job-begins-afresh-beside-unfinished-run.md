# A job began afresh beside an unfinished run

**Found by** an independent tester (a model).

**How it showed.** A forgotten `LANDFALL_JOB` began the run at step 0, if a trial without a name had once claimed the folder. So did `--checkpoint-dir DIR/NAME`, and an empty `LANDFALL_CHECKPOINT_DIR` ran without the disk.

**Cause.** The check for other runs asked whether the job had a claim, and not whether it had a checkpoint. It never looked at the given folder itself. An empty variable counted as none.

**Fix.** Every job without a checkpoint is checked, unless its own run has claimed the folder. A job's own folder is refused as `--checkpoint-dir`, and the listing shows it. The empty variable is an error, for the launcher and at the first checkpoint call.

**Cost.** A script that empties the variable to turn the disk off must unset it.

**Test.** `restart.owners.Members` has one for each.
