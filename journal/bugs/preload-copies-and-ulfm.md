# The preload kept or made needless copies, and defeated ULFM

**Found by** independent testers (models), from public reports about similar libraries.

| How it showed | Cause | Fix |
|---|---|---|
| Two ranks held the copies of one large call for ever. | Spares expired only when another was taken, and a call of a few bytes took and renewed the large one. | A spare serves no call under half its size, and every carried call drops old ones. One of over 8 MiB is kept only from its second use. |
| Types from the `_c` calls were packed whole. | Their arguments were not read. | They are read into the same list as the others'. |
| Spare room in one receive buffer doubled every member's memory. | The resend always packed both sides. | It packs only what the first step would, or a layout that a step refuses. |
| A started call on index lists took several times as long as a blocking one. | Open MPI hands out a type's part as a copy, which must be committed. | The copy is kept in an attribute of the program's type. MPICH hands out the type itself, which would then hold itself for ever, so it gets no attribute. |
| A program could not mend itself by ULFM. | Our errors are final, and a revoke does not reach a carried call. | The preload does not start where Open MPI has ULFM turned on. Mapping our errors to ULFM's would still have left the survivors without a job. |
| Under MPICH 5, `MPI_Waitany` changed a status's error field. | MPI sees only inactive requests there, and writes a whole empty status. | The field is put back. |

**Cost.** A large call that repeats pays one more round of page faults. A job under ULFM gains nothing from the preload.

**Left.** A started call that packs, and repeats, keeps its copies however large: it cannot go in rounds, and fresh pages would cost each call more than its exchange.
MPICH's ULFM is not recognized. Without Landfall, a revoke fails an assertion in MPICH 4.0.2 and gives SIGSEGV in 5.0.2.

**Test.** `mpi.LargeCopies`, `mpich.LargeCounts` and `mpi.Memory`. `openmpi5.ulfm` needs `OPENMPI_PREFIX`, so CI does not run it.
