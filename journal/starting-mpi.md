# Starting MPI programs

## The problem

An independent tester (a model) ported CaNS, which still needs MPI for halos, reductions and files. Under `landfall run` its
`MPI_Init` failed, and used up all restarts. Under `mpirun` no later run could use its checkpoints. And in four of ten cuts the
preloaded model hung without a word, since its ranks were in MPI's own calls.

## Who starts the ranks

The trial ran `mpi_halos.f90` as four ranks under a private Slurm 22.05, and killed one. The machine was heavily loaded, so the times are rough.

| Way | From the kill to the first step, three runs | Resumes at | |
|---|---|---|---|
| `srun --mpi=pmix` in a loop | 0.8, 0.9, 1.0 s | Step 0 | `srun` held back the output, so these kills came near the end. |
| `mpirun` in a loop | 2.8, 4.8, 3.1 s | Step 0 | |
| `landfall run`, under one `srun` | 1.1, 2.4, 1.3 s | The last checkpoint | With MPICH, 1.0 s |

A loop is no faster by much, and it has no process that outlives an attempt. To restore from memory it would need our launchers on every
node anyway, a named socket by which foreign ranks reach them, and a new host list for each attempt. The loop itself would run on one host, whose
loss ends the job. The user must also know the protocol: with `--mpi=pmix` Debian's MPICH ran as four jobs of one rank and printed four results, and
with `--mpi=pmi2` Open MPI failed. So the launcher starts the ranks, and the loop was not built. For a site whose MPI starts only
under `srun`, a loop with `LANDFALL_CHECKPOINT_DIR` remains.

Under the same Slurm, with five launchers in one `srun`, the model lost a rank, a node and the first launcher in turn, and gave the undisturbed
result under Open MPI 4 and MPICH 4.

## The server

| Choice | Why |
|---|---|
| A program of its own, started at the first call | `PMIx_server_init` takes 33 ms of CPU, which is 8 s for 256 launchers on one machine. A fault in PMIx must not take the checkpoints with it. |
| It replaces `listen` and `accept` for the library | PMIx 4.2 and 5 never call the host's `listener` callback. Their `native` security believes the user id that a caller sends over TCP. We ask the kernel by `sock_diag`. |
| PMI-1 by `PMI_PORT`, not `PMI_FD` | The launcher needs no descriptor for each rank, and a script can run several programs. |
| A fence is a gather | No new protocol between launchers. Only the first has a deadline, since Open MPI also fences in `MPI_Finalize`. |
| No direct modex, groups or spawn | Those need messages between any two launchers. Open MPI's sessions therefore fail, with MPI's error. MPICH's work. |

Programs without MPI start as before. On 16 cores, 256 launchers of `true` took 1.75, 1.41 and 1.29 s, against 1.49, 1.38 and 1.27 s for 0.4.1.
Fifty runs of four ranks took 0.47 to 0.54 s, against 0.49 to 0.52.

What each MPI needed:

| MPI | Finding |
|---|---|
| Open MPI 5 | It prints its errors only through the server's `log`. It aborts by itself when a TCP peer dies, and one launcher then blamed its own healthy rank. So the server holds an abort back for 0.5 s. |
| MPICH 4 | If the server hangs up after `abort`, `MPI_Abort` returns. `effde7f` had that bug. The launcher now kills the rank. |
| MPICH 4 over UCX's TCP | 2 of 60 runs hung in `MPI_Finalize`, and 0 of 60 under `mpiexec`, so we first blamed the server. But a rank in PMI's barrier does not move UCX, which a later rank waits for. With one rank 0.2 s late, 3 of 3 hang under `mpiexec` too. The tests use UCX's shared memory. |
| MPICH 5 | Its `MPI_Abort` waits for no answer, and returned in 10 of 10 runs under `mpiexec` as well. It refuses to start if it sees both PMI and PMIx, unless `MPIR_CVAR_PMI_VERSION` is set. It names its files in `/dev/shm` by a hash of the store's name, so each launcher draws its own name, and removes those files. |

## Ending ranks that wait in MPI

| Option | |
|---|---|
| Turn every blocking MPI call into a loop of tests | It slows them all, and files and windows have no such form. Not built. |
| Keep the 30 s of grace for ranks that have had their error | The usual handler goes on to `MPI_Finalize`, and would hang there for those 30 s. Not built. |
| End every MPI rank 250 ms after the failure, unless `--grace` is given | Chosen for the launcher. `mpirun` and `mpiexec` give no long grace either. |
| A thread that applies the default handler | Chosen for the preload. It may not call MPI, so the library notes each `MPI_Comm_set_errhandler`. |

Only the handlers of the world and of communicators that have carried a call count, since libraries set `MPI_ERRORS_RETURN` on their private copies.

After a cut under `mpirun`, the last rank was gone after 4.75 to 4.85 s in four runs, of which 4.6 s is the survivors' verdict. The thread's wait was then cut by 50 ms.
`mpirun` itself returns up to a second later.

## A lost machine under ranks that use only MPI

No engine watches such ranks, and their launchers used the limit for stopped ranks: 5 s without an answer, and then 12 s. They now end the attempt once a
machine has sent nothing for 4.25 s. Less is not safe: a connection may be idle for 1 s before a cut, and after one of 2 s TCP's next try comes at 3 s.
The price is that an outage of the launchers' network alone ends such a job sooner too, unless [another card](choosing-cards.md#the-launchers) joins them.
