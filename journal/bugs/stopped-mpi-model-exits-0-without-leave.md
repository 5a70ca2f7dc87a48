# A model that joined by `lf_join_mpi` and never left was a success

**Found by** an independent tester (a model).

**How it showed.** On SIGUSR1 an MPI model saved its state, and called `MPI_Finalize` and `exit(0)`. The status was 0 at step 150 of 1,000.

**Cause.** The launcher counted joins and leaves twice: the bootstrap's and the job's. At a rank's exit it asked only the first count, which a bootstrap of the program's own does not feed. So `lf_join_with` did the same.

**Fix.** It asks whether the rank is in a job, as everywhere else.

**The first fix was too wide.** It also failed the preload's job after `shmem_global_exit(0)`, and a failed job whose own bootstrap keeps that from the exit status, as the system tests' does. A `Job` that is destroyed without having left now says so, and its bootstrap decides as before.

**Cost.** A complete run that forgets `lf_leave` now fails too, as the manual has always said.

**Test.** `restart.exits.OwnBootstraps`.
