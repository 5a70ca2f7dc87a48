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

## One library for every MPI

Linked to its MPI, the library brought Open MPI 4.1 into a program that loaded Open MPI 5 late, under
the same soname. Four ranks then ran as four jobs of one. It could also serve only one MPI.

| Option | For | Against |
|---|---|---|
| Compare the launcher's size with MPI's, and refuse | Ten lines | The program still cannot run, and each launcher has its own variable |
| One library for each MPI | Simple | The user must pick, and a late MPI is still displaced |
| **A front that knows no MPI, and a backend for each binary interface** | Follows the program | Passes arguments as untyped words, and exports names that some MPIs lack |

Backends built on Debian's Open MPI 4.1 and MPICH 4.0 passed the C tests of results, requests and errors,
and the `mpif.h` program, under conda-forge's Open MPI 5.0 and MPICH 5.0.

`MPI_Alloc_mem` used to return the job's shared memory, which a forked child shared too. A copy at each
`fork` would double the memory. Steps now take ordinary memory, so the call is MPI's again.

## Teams

The first carried call used to broadcast a name for the team. That hung if a member went to
`MPI_Finalize` instead, and `MPI_Ialltoall` must not wait for it. Now a communicator is named as it is
made, from its parent's name and a count, which takes no message. Only `MPI_Comm_create_group`,
`MPI_Intercomm_merge` and `MPI_Comm_create_from_group` need an allreduce, and they block anyway.

## When sizes disagree

An agreement before every call would add a round to each. Instead, a rank that cannot run the call as
it stands runs a step that matches no MPI call, so all learn of it and the usual path pays nothing.

The members used to fall back to MPI then. A request cannot: ranks find the mismatch at different times,
and would start MPI's collectives in different orders. A mismatch may now also spoil a buffer in place.
So the members compare sizes and send again, on a team for that call alone. A thread looks at started
requests every 25 ms, or a rank in `MPI_Recv` would hold up its peers' second attempt. That thread at
first hid deadlocks from the job, since it could always wake by itself. Letting its period grow to 10 s
cured that, but a step of an old persistent request then took 9.4 s. Now the detector knows it by its
name, and that step takes 29 ms. Open MPI's event loop hid deadlocks too: Linux shows it in
`restart_syscall` once a signal has interrupted it.

`LANDFALL_MPI_MIN_BLOCK` once went by the size that a rank sends, and a scatter's root then left for MPI
alone. A rank that leaves sends no message, so the rule must be local. A broadcast of the choice would
be exact, but adds a tree's latency to just the calls that the setting is for, and a request cannot wait
for it. So the receive size decides, and only in `MPI_Alltoall` and `MPI_Allgather`. Members that give
different receive sizes, on both sides of the limit, still part ways.

## Large calls with gaps

A transpose of subarrays on 4 ranks and 1 GiB of buffers took 2,070 MiB, against MPI's 1,045.

| Option | Verdict |
|---|---|
| Leave such calls to MPI | They are the calls that the library is for, and no rank knows the others' sizes. |
| Rounds of whole blocks | Any type, but with 4 ranks a block is a quarter of a side. Kept for irregular types. |
| **Eight rounds of pieces** | 1,174 MiB. `MPI_Pack` takes only whole elements, so vectors and subarrays are decoded. |

A rank that wants rounds vetoes the step, so other calls pay nothing. Requests cannot take rounds,
since only their own thread may call MPI.

Best of 12 calls in ms, 4 ranks on one node, three alternating runs on a heavily loaded machine:

| Block | One step | Rounds |
|---|---|---|
| 4.5 MiB in rows of 6 KiB | 13.4, 9.6, 6.8 | 7.4, 5.9, 7.9 |
| 32 MiB in rows of 16 KiB | 58, 47, 49 | 50, 49, 54 |
| 4.5 MiB in single doubles | 26, 25, 23 | 25, 31, 17 |

With a call of `memcpy` for each double, the last row took 30 to 35.

## Requests

A generalized request cannot be restarted, and MPI's waits would not drive its step. So all completion
calls are replaced, and a handle is a persistent receive that is never started. MPI passes over those
in an array, and converts them for Fortran. Open MPI 5's Fortran layer writes 200 bytes into the request
of a persistent collective, so there the handle is a persistent allgather of one rank. Open MPI leaks
144 bytes for each of those, so they are reused.

With a 1 MiB `MPI_Isend` pending across a small all-to-all, a step took 7.7 ms against 0.25, since a
waiting rank probed MPI every 4 ms. Always polling would keep ranks that share a core from sleeping
(17.1 against 15.8 ms in heFFTe on 8 ranks a core, single runs). So the library counts the program's
requests and polls only while there are some: 338 µs against 343 for MPI alone.

## Where the time goes

An all-to-all of 8 KiB at 4×8 took 1.55 ms preloaded and 0.37 ms from C. With unpinned ranks it took
11.8 ms, and with Open MPI yielding 1.8. The likely cause: the engine's threads moved the blocks, and
competed for cores with ranks that spin in MPI. Once ranks moved their own blocks, the same runs gave
0.44, 0.40 and 0.33 ms. The backend itself takes 1.5% of the processor time of heFFTe at 64³.

Unmodified programs on Debian's Open MPI 4.1 over TCP, nodes as network namespaces, every transpose
carried and results right to 4e-14. These are single runs, in ms, and they are noisy: the first row's
MPI also took 1.38 and 1.41 in earlier runs.

| Program | Ranks | Carried | MPI alone |
|---|---|---|---|
| heFFTe 2.4.1, 64³ | 4×3, a core each | 0.96 | 1.85 |
| heFFTe, 256³, before small steps were made cheaper | 4×3, a core each | 113 | 103 |
| mpi4py-fft 2.0.4, 64³, forward and back | 4×3, a core each | 1.20 | 1.03 |
| heFFTe, 64³ | 4×8 on 4 cores | 8.0 | 7.2 |

The aims, no slower with a core each and twice as fast on 8 ranks a core, are missed in the last three.
At 256³ half the bytes stay within a node, where a step copies ordinary memory twice. mpi4py-fft's
subarrays are packed whole before the step and unpacked after it. On shared cores half the time was the
kernel's, with 9 context switches a rank and step against MPI's 6.

`LANDFALL_MPI_LEAVE` and `LANDFALL_MPI_MIN_BLOCK` give such calls MPI's time back. They are off, since
a call that MPI runs has no deadline for a silent rank.

## First figures, before 0.1.0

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

- Counting a parent's children in the attribute's copy callback looked free. Open MPI also runs that in
  `MPI_Comm_create_group`, which only some members call, so later communicators never met. The test
  that shows it had been cut off by a time limit, and was taken for a pass.
- Open MPI 4.1's own `MPI_Allgatherv` hangs when ranks use different types, since each picks another
  algorithm. The tests' reference therefore stays MPI's non-blocking form.
- mpi4py-fft seemed ten times slower than it is. `OMP_NUM_THREADS=1` makes `nproc` print 1, and the
  script that pins ranks had put them all on one core.
- The tests compare each call with MPI's non-blocking form. `MPI_Alltoallv` in place differed, and did so
  without Landfall too: Open MPI 4.1's non-blocking form was the odd one out. The reference now sends
  from a copy.
- MPICH 4.0's `mpi_f08` gets an all-to-all into a strided section wrong, also without Landfall. The test
  scatters into one instead.
- MPICH 4.0 answers a code added to a standard error class with an unrelated text, such as "unable to
  allocate shared memory". The library reads its text back, and otherwise returns the bare class and prints.
- A preloaded job of 256 ranks seemed to hang at start-up. `LD_PRELOAD` had been set for the whole launch
  script, and one build of Open MPI takes 0.42 s to load into each process, with or without Landfall.

## Addresses for a call in rounds

A rank maps its neighbours' buffers during the first round, when a lack of addresses ends the job. Smaller rounds exposed that: with 12 MiB
left under `ulimit -v`, the rank's own buffers fitted, and its neighbour's did not. So the call now tries for those addresses before its first
step, and fails alone with `MPI_ERR_NO_MEM`. The amount assumes that a neighbour's buffers lie about where the rank's own would in a fresh job.
If the neighbour holds much other private memory, the job can still end. An exact amount would need a step, and the rank can no longer fail alone after one.
