# The manual's ensemble stranded on a member that was finished but not marked

**Found by** an independent tester (a model).

**How it showed.** After a kill between the exit and the mark, every run was refused with "holds a finished run".

**Cause.** The folder and the script each kept a record of what was done, and no kill-proof step writes both.

**Fix.** The script sets `LANDFALL_RERUN=on`, so its marks alone decide. The member goes on from its last checkpoint.

**Not chosen.** To skip what the folder calls finished would lose the results of a member that was killed as it wrote them. `--resume-as` would supersede a run that is restarting.

**Cost.** Scripts that were copied from the manual need that word.

**Test.** `restart.ends.Scripts`.
