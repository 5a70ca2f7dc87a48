# A member resumed from the checkpoint of another input

**Found by** an independent tester (a model).

**How it showed.** `mpirun ./model < member2` went on from the checkpoint of `< member1`, and printed 50050 for 100000 with status 0. So did `mpiexec`, `--hosts`, and another file at the same path.

**Cause.** The disk knew an input only by its path. A pipe has none, and no path matched every other.

**Fix.** A job without a name is also known by a checksum of its input: all of a file, or what waits in a pipe when the job forms (`checkpoint/input_watch.cpp`).
inotify shows from the library's loading on whether the program has read anything else. Such a job matches no checkpoint, and its own next one is refused with the line that names it.
Under Open MPI 4 and 5, MPICH 4 and 5 and `--hosts`, the same input resumed in 198 of 198 runs. Another was refused under each of them, and under `srun`.

| Not built | Why |
|---|---|
| Every job with a pipe needs a name | Under `mpirun` that is every job, also those that read nothing. |
| Ask the parent process for its input | `srun` is no ancestor of its ranks. |
| Put a pipe of our own in between, and hash what passes | Its thread dies at `exec`, and the program would see a false end of its input. |
| Compare contents in memory too | A script may rewrite its input for a restart, and a refusal there loses the checkpoint. The launcher already checks its own input. |

What is typed at a rank's own terminal is not compared, since a shell reads the same terminal.

**Cost.** A job without a name that reads a pipe before it joins, or more than the pipe holds, must now be named. So must one with a pipe that loads the library by `dlopen`.
One whose input file was edited between shifts needs `--resume-as`, and so does a stored run whose input came through a pipe. Rank 0 reads its input file once more.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
