# Under mpirun or srun, joining after MPI_Finalize failed now and then

**Found by** CI. An independent tester (a model) showed it at will, by holding one rank in `MPI_Finalize`.

**How it showed.** "some ranks left without joining (PMIx: PARTIAL SUCCESS)". With six jobs of 8 ranks on 4 cores, 1 of 252 joins failed under Open MPI 4, and 17 of 252 under Open MPI 5.
A task's second program failed in the same way if some rank's first was still connected.

**Cause.** When a client's socket closes, PMIx's server (`lost_connection` in `ptl_base_sendrecv.c`, 4.2.2 and 5.0.8) takes that rank out of every open fence, even after a
clean `PMIx_Finalize`. A quick rank had opened the join's first fence while a slow one was still in `MPI_Finalize`.

**Tried and failed**: fences among each machine's ranks, repeated until one ends well. It passed the new tests, but failed between two hosts.

- PMIx 5.0.8 overwrites the status while it answers, so only the first rank hears that the fence was short. 2 of 48 joins timed out.
- Open MPI 4's server gave a rank that had connected again the `PMIX_LOCAL_PEERS` of another host. All 12 joins timed out. Nor can such a rank rely on getting its `PMIX_LOCAL_RANK`.

Asking for the neighbours' keys first was not built: PMIx would cache an earlier program's.

**Fix.** The ranks of a server meet outside PMIx before the first fence. Each binds an abstract socket name once it is connected, and waits until the others' names exist.
Of 560 joins, under both versions and on one and two hosts, none failed.

**Cost.** Up to 10 ms for each job. Ranks of one server that have moved to different network namespaces wait for half the start-up timeout, and then join.

**Not mended.** Under PMIx 4.2.2, ranks do not get each other's keys if only some of them have been connected before.

**Test.** `launch.other_launchers.OpenMpi` and `.Slurm`, `test_a_rank_may_disconnect_while_*`.
