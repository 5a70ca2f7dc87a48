# A preloaded transpose in rounds now and then took over 12 MiB

**Found by** a developer (a model).

**How it showed.** `mpich.Memory` failed in about 1 of 30 runs under load, and in 1 of 60 on 0.5.0. One rank's peak grew by 12.1 MiB, where 9.3 is usual.

**Cause.** Two sides of 4 MiB left under 3 MiB for all else. The excess is gone after the call, and is as large as a round's blocks from other nodes. So it is probably a late rank's store of early blocks, which was not traced.

**Fix.** A round has 3 MiB a side. 100 runs under each MPI then passed.

**Cost.** Such a call takes a third more rounds. That was not timed.

**Test.** `mpi.Memory` and `mpich.Memory`, unchanged.
