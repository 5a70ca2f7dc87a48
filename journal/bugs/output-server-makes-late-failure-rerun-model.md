# An output server made a late failure run the model again

**Found by** an independent tester (a model).

**How it showed.** A later command of the script failed, and each restart appended the results again.

**Cause.** A server joins no job, so it never counted as having left. The folder had hidden that by refusing the restart, until [the mark began to await the launcher](killed-output-server-counts-as-finished.md).

**Fix.** A rank outside a job counts as having left once that job has, and it has finalized the job's MPI program. A server may have a launcher of its own, so the launchers tell each other when such a job joins and leaves, and whether it may run again.

**Cost.** Two small messages for each such job. Nobody waits for them, so a server's launcher that is cut off from the job's end until its own ranks are gone still asks for a restart.

**Test.** `restart.mpi_members.Members` and `restart.exits.Servers`.
