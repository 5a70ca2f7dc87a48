# Knowing when `MPI_Finalize` begins and ends

Three faults had one root: Landfall did not see this call.

## A rank that calls it alone

An error handler calls `MPI_Finalize` without leaving the job. It waits there for the others, and they wait for it in Landfall, without end.

| Option | Verdict |
|---|---|
| Abort any job that is open in `MPI_Finalize` | No. A `Job` on the stack of `main` is always open then, and such programs work. |
| Leave the job there | No. An error exit of all ranks would count as an orderly end, and the job could not be used afterwards. |
| Count the rank as waiting, for the deadlock detector | It needs 9 s, and every thread of MPI to be parked. |
| **Make the call a step of the job's world** | Chosen. It is collective anyway. The others get `mismatch` at once, with both calls named, and the lone rank aborts the job. |

The join sets an attribute on `MPI_COMM_SELF`, whose deletion is the first act of `MPI_Finalize`. That works under every launcher, and costs one vote in a job that is still open.
The callback is in `liblandfall`, which is never unloaded, and not in the header, whose plugin may be. The Fortran module includes no header of MPI's, so it knows `MPI_COMM_SELF` from a table of three binary interfaces.
A program gains this once it is compiled again.

## A launcher that returns while ranks wait in it

Ranks that had left their job counted as needing no other node, so a lost launcher did not end them. The watch on MPI asks whether the old launcher's line is unanswered, and its successor had displaced that line.
They now count as in a job until the call has returned. `--step-timeout` still does not count that time.
To count a displaced line as silent was the alternative. It would take 4 s more, and would have to tell a launcher that has succeeded from one that was killed.

## MPICH 5 tells the launcher only at exit

So a failure elsewhere ended a rank in its output, and `exec` failed the attempt. [The bug's entry](bugs/mpich-5-exec-after-finalize-reruns-job.md) has what cannot work.
The launcher now preloads `finalize-report.so` into every rank. It wraps the call, and then tells `landfall-pmi`, which believes it only of a rank that speaks PMI.

To preload only into programs that link to MPICH would be a guess, and wrong behind any script. But a library in every process must harm none:

| Danger | Answer |
|---|---|
| GCC's ASan refuses to start unless its library is the first | The library gives ASan the default `verify_asan_link_order=0`. |
| A container's C library is older, and a missing symbol version is fatal | It links to no C library, and has no versioned symbol. Not tried on an older one. |
| A plugin has loaded MPI with `RTLD_LOCAL`, so `RTLD_NEXT` finds nothing | It searches the loaded libraries. |
| Programs probe for MPI's calls by weak symbol | It defines only `MPI_Finalize` and `PMPI_Finalize`, which every MPI has. So it cannot watch `MPI_Session_init`, and a session that outlives the call is not watched. |

Tried with MPICH 4.0 and 5.0 and Open MPI 4.1, in a program and in a plugin, and with ASan, TSan and valgrind.
