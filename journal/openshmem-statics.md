# OpenSHMEM's static variables

Up to 0.4.1 (`9e31a9b`), `shmem_init` mapped the variables from the heap's file. A shared mapping is not a private one, so the
library had to imitate `fork` and `madvise`, and stop the program's threads while pages moved. That took 2,000 lines,
`ptrace` and rewritten imports, and caused some thirty of the `shmem-*` entries in [bugs](bugs/README.md). Six stayed open, since a raw
system call or a forbidden `ptrace` passes any imitation.

Now the variables stay where they are, and [a thread of the target](bugs/static-atomic-is-lost.md) carries out the accesses.
The rest of this section, the next one and the times are of 0.5.0, where each rank handed its `/proc/self/mem` to its engine.

| Way to write another process's memory | µs for 8 B | 8 KiB | 56 KiB | Verdict |
|---|--:|--:|--:|---|
| A shared mapping | 0.01 | 0.3 | 3.2 | The old way |
| `/proc/self/mem`, opened by the owner | 0.7 | 1.5 | 12 | Chosen. It needs no right, and is bound to the process, not to its pid. |
| `process_vm_writev` | 1.0 | 1.4 | 7 | Needs the right to trace |
| Waking a thread of the target | 8 to 55 | 10 to 51 | 26 to 52 | Needs landing to be asynchronous |

These figures come from small programs. Only the first two ways were built into the library.

## What the kernel's copy lacks

| Trap | Answer |
|---|---|
| It may tear a word, or store it twice | A lane shows the range that it is writing, under a sequence counter. Waits and tests retry while their word is in it. A counter alone would starve a wait beside a stream of puts. Plain polling has no such guard, and the specification calls it a race. |
| It has no atomics | Lanes hold one mutex for each target, around every access. The owner never takes it, or a paused rank would stop a lane. An atomic that changes nothing writes nothing, so a fetch cannot undo the owner's store. |
| A lock's owner added to its own word, beside its successor's atomic | It now stores only while it is outside the queue. |
| It writes to read-only pages | The engine accepts only the writable segments, to the byte and without RELRO. A later `mprotect` is passed, as it was before. |
| It may stop short | The lane lands and confirms nothing more, drops its unsent datagrams, and makes it the target's error. |
| It reads no guarded or unmapped page | A strided get read its gaps too, and ended the job at a guard that the program had not named. It now leaves out any gap that could hold a page. |
| The engine holds a descriptor for each rank | That makes four at start-up, beside the connection, the pidfd and the heap's file. Sending it after the connection's last use would save one, but the engine would then wait for each rank a second time. The limit is in the manual instead. |
| `SIGKILL` does not stop it | A rank that kills its engine waits for the engine's end while a lane is writing to it. |
| A collective would copy a static source before earlier puts have landed | The first plan was a barrier on each side. The schedule already delays the copy for a second mapping of the heap, so statics take that path, with no further step. |

So a PE's own C atomic on a variable can be lost beside a peer's `shmem_atomic_inc`, which 0.4.1 happened to allow and its manual did not promise.
The specification's "Atomicity Guarantees" make it undefined behaviour when an OpenSHMEM atomic and an operation from outside OpenSHMEM reach one place at once (their third scenario).
The library cannot see the program's own instruction, so it cannot refuse it.

A test of torn words first passed without the lanes' mutex. It had one lane, and the kernel tore none of its aligned words. It now has three lanes,
and a put that begins in the middle of a word, which the kernel's copy of a page's worth at a time splits in another.

The simulator names a quarter of the places of its one-sided calls this way, so its judges of order and of failure cover the path.

## Times

Medians in µs, for PE 0 of 2 nodes with 2 PEs each, with `--network none`. Each cell has the best and the worst of three alternating runs.
The 32-core machine had a load of about 70, so only differences of several times mean anything.

| Call | Statics, 0.4.1 | Statics, now | Blocks, now |
|---|--:|--:|--:|
| put+quiet 8 B, same node | 8.25 (12.9) | 2.47 (9.99) | 4.13 (16.3) |
| get 8 B, same node | 0.16 (0.21) | 3.05 (11.2) | 0.18 (0.22) |
| put+quiet 1 MiB, same node | 81.3 (191) | 364 (504) | 99.5 (186) |
| get 1 MiB, same node | 38 (38.7) | 369 (507) | 35.9 (41.8) |
| fetch_add, same node | 9.7 (12.3) | 4.28 (33.8) | 3.25 (18.4) |
| 1000 adds+quiet, same node | 250 (1434) | 2629 (3199) | 243 (560) |
| put+quiet 8 B, other node | 25.2 (55.5) | 26.2 (99.6) | 19.5 (78) |
| get 8 B, other node | 19.8 (57.6) | 27.8 (67.5) | 25.6 (86.3) |
| put+quiet 1 MiB, other node | 1571 (1988) | 1166 (3465) | 980 (1814) |
| get 1 MiB, other node | 352 (697) | 1250 (2778) | 543 (667) |
| fetch_add, other node | 19.7 (57.1) | 18.1 (49.2) | 21.9 (93.3) |
| 1000 adds+quiet, other node | 502 (1020) | 3034 (4295) | 585 (1042) |
| lock+unlock | 3.38 (20.8) | 18.8 (55.7) | 18.1 (44) |
| alltoall 8 B | 108 (237) | 153 (315) | 148 (264) |
| broadcast 8 B | 136 (430) | 229 (376) | 182 (370) |
| sum 8 B | 170 (569) | 208 (443) | 198 (390) |
| alltoall 1 MiB | 1495 (2838) | 6737 (7731) | 2880 (4589) |
| broadcast 1 MiB | 463 (747) | 1054 (1269) | 823 (1290) |
| sum 1 MiB | 2006 (4696) | 2386 (4451) | 3390 (3601) |

A get from a neighbour was a load, and is now a round trip through a lane. Handing each rank its neighbours' descriptors would save that, but 128 ranks would hold
128 each, and so would their forked children. A stream of atomics pays two system calls for each. A large collective copies both arrays, like any ordinary memory.

Sandia's suite (`openshmem-org/tests-sos`) has 163 programs that build against this interface. On 2×1 and on 2×2 PEs, 162 pass, as on 0.4.1.
`shmemalign` asks for more than 2 MiB of alignment on both.

## How a PE ends

0.4.1 ran exit handlers beside threads that seemed idle, and replaced `on_exit` and `exit` to order two threads that both ended the process.
Idleness was a guess from `/proc`, and the C library's own calls of `exit` could not be replaced.

Now a PE runs its handlers only if it has one thread, or [the others are parked](bugs/shmem-thread-loses-buffered-output.md), and otherwise says that it skips them. A thread that was just joined may still be listed,
so the count leaves out those with `PF_EXITING`.

At first (`302452c`) the caller of `shmem_global_exit` was exempt, and called `exit` with all that this means in C. An independent tester (a model)
called it from an OpenMP loop over a global `std::vector`. The destructor freed the vector under the other threads, and the job died of `SIGSEGV`,
where 0.4.1 had promised to skip the handlers. One rule for all PEs ended that. It also made the search for a handler that waits for a parked thread needless.
Its cost is that a caller with an idle thread of its own no longer runs handlers. It says so.

The rule showed a race. The library's own threads are known by their name, and one that had not yet run had none, so a PE that ended right after
`shmem_init` skipped its handlers in 30 of 400 runs, eight at a time on four cores. Their creator now waits for the name, and none of 400 did. A ThreadSanitizer inside the executable has a thread too,
which is recognized as AddressSanitizer's runtime already was.

The same tester lost a PE's `ofstream` in silence, in 0.4.1 too. A loop on `shmem_signal_fetch` never looked at the job, so the watcher ended it between calls.
That call and a test that is met now look, and the watcher says that it skips the handlers when the status is 0.

The new message showed an old crash, in 3 of 120 runs: glibc lists the stream of a `dprintf` under way, which has no lock, and the flush tried to take it.

## The design of 0.4

Peers reached only the heap's file, so `shmem_init` copied the executable's variables there and mapped
them back at their old addresses. The first version had five faults, each found by a small program.

| Fault | Cause | Fix |
|---|---|---|
| A collective on a static array missed earlier puts, and lost later ones | It was given the program's address, which the library took for ordinary memory and copied | It gets the heap's address. A sum, minimum or maximum copies between two named barriers, and a team's broadcast ends with one. |
| A 512 MiB array that was hardly touched kept 4 PEs from starting in 1 GiB | The whole heap is reserved at start-up | The variables take a sparse first part of it |
| valgrind stopped in `shmem_init` | It refuses `mremap` with an old size of 0 | `mmap` of the heap's file |
| Core files lacked the variables | The duplicate inherited `MADV_DONTDUMP` | The new mapping does not |
| After `MPI_Init` they stayed private | Another thread's store between the copy and the mapping would be lost | Such a store waits |

### Sparse, or private when too large

Leaving variables private when they do not fit was the smaller change. But it ties a program's
correctness to the machine, and still reserves untouched arrays wherever there is room. Sparse pages
behave as the executable's own did. Their trap is that reading a hole in shared memory fills it, so
a fork's snapshot and a second `shmem_init` skip holes with `SEEK_DATA`.

### Other threads

| Option | Verdict |
|---|---|
| Move as the library loads, before most threads | The heap's file does not exist yet, and a second job must move them again |
| Stop each thread with a signal | Interrupts the system calls of threads that never touch a variable |
| `SIGSTOP` from a helper that shares the address space | Shells and launchers see the stop |
| `userfaultfd` | Containers often forbid it |
| Make 2 MiB at a time read-only, and retry faults in a `SIGSEGV` handler | Chosen, and the only one built |

A thread that blocks `SIGSEGV` would die of such a fault, so the variables stay private then. The
threads of Open MPI 4.1 and 5.0 and of MPICH 4.0 do not block it.

### ThreadSanitizer

A program built with it, on a library built without, got two reports. One was a race in the stop
token of the watcher thread, whose atomics it could not see; a mutex and a condition variable replace
it. The other was the progress thread, which had ended but was never joined; `leave` now joins it.
