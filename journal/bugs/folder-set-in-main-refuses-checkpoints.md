# An unnamed program that set its folder itself could not checkpoint under mpirun

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** Its first checkpoint asked for a name, though it read no input.

**Cause.** [The watch of its input](member-resumes-from-other-input-under-mpirun.md) began only if the variable was set before `main`.

**Fix.** It begins for every launcher's rank 0 that has a pipe and no name.

**Cost.** One descriptor on that rank.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
