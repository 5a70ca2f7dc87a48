# After a kill between two named jobs, landfall finished keeps saying no

**Open without `--after-success`,** which `until_done.sbatch` passes.

**Found by** an independent tester (a model).

**How it shows.** The next run skips the first job and completes the second, but the command still exits with 1.

**Cause.** The first job's ranks were killed before they could confirm its mark, and it never runs again.

**Why the folder cannot tell.** Take a program that names its job after a variable. Member "first" is killed as it writes its results, and member "second"
then runs with the same command line. Landfall sees the same calls as in this bug, in the same order, and "finished" would be a wrong answer.
Only the program knows whether it skipped the first job because its results were whole. So to count a killed job as finished once the same line has finished another was not built.

**What was done.** The command says that the job has left but is not known to have exited well. A caller whose line has succeeded says so with `--after-success`.

**Test.** `known.finished-says-no-for-ever-after-kill-between-jobs`, and `restart.exits.JobsInTurn` with the option.
