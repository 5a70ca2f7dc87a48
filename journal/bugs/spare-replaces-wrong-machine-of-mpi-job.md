# A spare replaces the wrong machine if a job has its own numbers

**Open.** **Found by** an independent tester (a model).

**How it shows.** The output server is rank 0 of MPI's world. A rank of machine 2 fails in each attempt, the spare replaces machine 1, and the run uses up its restarts.

**Cause.** `HaltReporter` sends the job's numbers of rank and node, and `Outcome::note_report` takes them for the launcher's.

**Not tried.** The join could exchange the launcher's number of each rank, as the first checkpoint does.

**Test.** `known.spare-replaces-wrong-machine-of-mpi-job`.
