# Carrying the collectives of unmodified MPI programs

## Reaching Fortran

`nm -D` showed that Open MPI's Fortran libraries call only `PMPI_` names. MPICH's call `MPI_` names for
the collectives, but import both names of `MPI_Init`. A library that defines only `MPI_` names would
miss every Fortran program on Open MPI.

| Option | For | Against |
|---|---|---|
| Define the Fortran symbols | The textbook way | Each call in several spellings, each MPI's private `MPI_IN_PLACE` and `MPI_BOTTOM` addresses, and array descriptors for MPICH's `mpi_f08` |
| **Define the `PMPI_` names too, and find MPI's with `RTLD_NEXT`** | MPI's own Fortran layer converts everything, and profilers stack on top | Needs dynamic linking. MPI's file layer is carried too, so a test covers that. |

A Fortran program then names no symbol of the library, so `--as-needed` would drop it without a word.
Four forwarders for the Fortran forms of `MPI_Init` keep it linked.

## Teams

Splitting a team wherever a communicator is made needs a dozen wrappers, charges programs for
communicators that they never use for these calls, and cannot serve `MPI_Comm_create_group`,
`MPI_Comm_idup` or `MPI_Intercomm_merge`. So the first carried call makes the team with `Team::subset`,
under a number that the first member broadcasts. A count kept by each rank would not do: two threads may
first use two duplicates in either order. The broadcast is polled, so a paused rank is still an error.

## Falling back together

An agreement before every call would add a tree round to each. Instead, a rank that cannot carry enters
a barrier, which mismatches whatever the others run, so all learn of it and the usual path pays nothing.
The members then compare arguments. Receive counts that are too large go to MPI, which tolerates them.
Anything on which MPI would hang, or fail on some ranks only, is an error on all.

## First figures

An all-to-all of 8 KiB a pair between two MPI barriers, every byte checked, the slowest rank's median of
30 steps. 16 network namespaces of 16 pinned ranks on one 32-core machine, Open MPI 4.1.4 over TCP,
three alternating rounds, before any tuning of the engine.

| | Step, ms | MPI's median over this median |
|---|---|---|
| MPI alone | 122.2, 104.9, 108.5 | 1.00 |
| Preloaded, buffers from `MPI_Alloc_mem` | 52.0, 46.5, 37.1 | 2.33 |
| Preloaded, buffers from `malloc` | 69.6, 69.2, 60.5 | 1.57 |

The target is 1.8. Ordinary memory misses it. It differs only in two copies of 2 MiB a rank, and eight
ranks share each core here. One round on Open MPI 5.0 over UCX took 85.9 ms alone and 42.8 ms preloaded.

## Wrong guesses

- The tests compare each call with MPI's non-blocking form. `MPI_Alltoallv` in place differed, and did so
  without Landfall too: Open MPI 4.1's non-blocking form was the odd one out. The reference now sends
  from a copy.
- MPICH 4.0's `mpi_f08` gets an all-to-all into a strided section wrong, also without Landfall. The test
  scatters into one instead.
- MPICH 4.0 answers a code added to a standard error class with an unrelated text, such as "unable to
  allocate shared memory". The library reads its text back, and otherwise returns the bare class and prints.
- A preloaded job of 256 ranks seemed to hang at start-up. `LD_PRELOAD` had been set for the whole launch
  script, and one build of Open MPI takes 0.42 s to load into each process, with or without Landfall.
