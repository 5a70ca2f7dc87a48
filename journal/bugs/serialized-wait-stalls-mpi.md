# A joined rank never moved MPI under MPI_THREAD_SERIALIZED

**Open.** Beside a thread that runs or has a timeout, for the reason under Cost. The expected failure is
`known.serialized-wait-stalls-mpi`.

**Found by** the project itself, which knew it as a limit.

**How it showed.** A rank with a pending send waited in Landfall for a peer that waited for that
send. The manual stated it as a limit.

**Cause.** The hook could not know whether another thread was in MPI, and so never called it.

**Fix.** It calls MPI if all other threads of the program have slept since its last turn, in waits
that only another of them can end. That covers one thread, a join, a condition variable and an idle
OpenMP pool.

**Cost.** A look at `/proc` every few milliseconds of such a wait. Programs must be built again.
Beside a thread that runs or has a timeout the hang remains, and the program must give its own hook:
MPI cannot be asked whether a thread is in it, and that thread may enter at any moment. A thread
that sleeps inside MPI on a condition without a timeout would be taken for parked. That was not
seen.

**Tried and failed.** Calling MPI whenever the other threads have slept since the last turn, in any system call. The expected failure
then passed. But beside a thread that lawfully exchanged 4 MiB between sleeps of about 20 ms, 144 of 1,188 turns overlapped a call
of that thread, and 167 of 1,227 in a second run, against none today. The thread level forbids just that, so a hang would be traded for
undefined results in healthy programs. Asking for a longer sleep only makes it rarer: a signal may end the sleep, and the hook's own
thread may be held up within MPI.

**Considered and not built.** To be safe the hook must keep the other thread out of MPI. It could stop it, by a signal or as a
debugger, but that thread may hold a lock that MPI needs. Or it could replace `MPI_Init_thread` and ask for `MPI_THREAD_MULTIPLE`, but
a program joins only after that call, often in another file or language.

**Test.** `pending_send.serialized` under both MPIs, and `mpi.pending_send.fortran_serialized`.
