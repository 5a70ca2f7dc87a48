# Beside busy processes, a carried call with a pending send is slow

**Open.** No fix was tried. Results are right.

**Found by** a model that ran an older check on a busy machine.

**How it shows.** Two ranks share two cores with two busy processes. A step with an `MPI_Isend` of 1 MiB and a small `MPI_Alltoall` took 9 to 16 ms in four runs,
against 0.3 to 4 ms without the preload. Without those processes, both took about 0.2 ms.

**Likely cause,** by reading. While MPI has a request pending, the call polls and yields, and a yield can give a busy process a whole time slice.

**Test.** None.
