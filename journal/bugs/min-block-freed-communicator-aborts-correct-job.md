# Under LANDFALL_MPI_MIN_BLOCK, a long-freed communicator could end a correct job

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** A slow all-to-all ended with "lies between the members' receive sizes", though all sizes agreed. The tester
searched for the counts.

**Cause.** A place showed 32 bits of a call's name, and since [places are taken in turn](min-block-hangs-on-many-communicators.md)
a waiting call met 511 of them.

**Fix.** A place also shows all 64 bits, which a rank reads before it ends the job.

**Cost.** The least heap holds 255 such places, not 511. So a wrong program can hang instead of ending from that many
communicators on.

**Test.** `mpi.LeftToMpi.ByNoneThoughHalfANameIsTheSame`.
