# Ending a job in which everybody waits

**Problem.** Rank 0 returns from `main` early, and rank 1 waits in `wait_until` for its signal: the
job hung for ever. A collective names its members, so a leaver among them is enough to end it. A
wait for a word names nobody, and any rank that still runs may be the one to write it.

| Option | Verdict |
|---|---|
| Fail `wait_until` once any rank is leaving | Wrong: a rank may finish long before the others. |
| Fail it once all *other* ranks are leaving | Misses the usual case, in which many ranks wait for the leaver. |
| A time limit | Breaks P7: a rank may compute for hours. |
| Termination detection by rounds of votes | Chosen. It also finds collectives called in different orders. |

**How.** After a quarter of a silence limit in one wait, a rank votes in a context of its own: has it left a
wait, posted a one-sided operation, or had one or a block in flight since its last vote? A round in
which nobody has, after one in which all had flushed, shows that no write is on its way (Mattern's
two waves). A step's decision may still be, so collectives get three silence limits of such rounds. A rank that
computes never votes, so a healthy job pays for at most one open round.

**Threads.** A listener thread may wait while the main thread computes, and a false alarm is worse
than a hang. Counting threads would switch the detector off for every OpenMP program, and CPU time
takes a thread in `sleep` for an idle one. So `/proc/self/task` decides: every other thread must be
in a futex wait without a timeout, with no context switch since the last round. Threads that the
library started, and the event loops of MPI and PMIx, are left out. Without `/proc` nothing is
detected.

Those loops were first known by being older than the job, which ended a healthy program whose own early
thread slept in `poll`. Listing the threads around `MPI_Init` would serve only the preload. Their names
are the program's, and signalling one for a backtrace would interrupt its call. So the library of a
thread's start routine decides, which glibc keeps in the thread's descriptor. Where that is not found,
the thread counts as the program's, and a deadlock hangs.

**Measured** on 2×2 with the default silence limit, from launch to exit: 3.2 s where ranks wait for
a word, 14.4 s with a collective among the waits (`ctest -R system.Deadlock`).
