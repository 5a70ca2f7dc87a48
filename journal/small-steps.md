# Small and sparse steps

**Problem.** With a core for each rank, a barrier took twice MPI's time, a broadcast or an allreduce of
8 KiB three to four times, and a halo by plan five times.

**Method.** One virtual machine of 32 cores. Each node is a network namespace on a bridge. A small
program times the call between two barriers, on ordinary memory, and takes the median over 150 to 600
steps of the slowest rank's time. The halo is 8 KiB to each ring neighbour, by persistent requests in
MPI. Most figures are from one run, and runs differ by up to 20%. All are in µs.

## Timers cost more than datagrams

A call that leaves work behind sets a timer for the progress thread, and the next call cancels it. A
halo on one node took 23 as a blocking call, and 50 as `start` and `wait`. Timers beyond the kernel's
next tick (4 ms here) are nearly free, so we take the cost to be that of programming the hardware from a
virtual machine. A profile shows little of it: 8% in `timerfd_settime`.

| Change | Case | Before | After |
|---|---|--:|--:|
| A plan that was awaited within 50 µs four times in a row sets its timer 5 ms ahead | Halo, 1×32 | 50 | 16 |
| So does any call that leaves only acknowledgments of votes, unless the rank has resent anything in the last second | Barrier, 4×8, profile `none` | 98 | 45 |
| | Barrier, 16×2, `none` | 195 | 103 |
| | Barrier, 4×8, `jitter` | 122 | 76 |

The price is up to 5 ms, once, for a plan that suddenly overlaps work, or for the first lost vote of a
rank that then computes. `landfall bench alltoall --late 2ms` on 4×4 kept its mean: 2.8 to 2.9 ms at 1%
loss, and 2.25 to 2.29 ms at 0.1%. A datagram that the profile holds back keeps its exact timer.

## Allreduce of 8 KiB

Before the change to the barrier above, with the profile `none` and a vectorized reduction:

| Way | 1×32 | 4×8 | 16×2 |
|---|--:|--:|--:|
| Two steps, slices of at least 8 KiB (so one rank adds everything) | 53 | 415 | 750 |
| Two steps, slices of 2 KiB | 50 | 459 | 820 |
| Two steps, slices of 256 bytes | **41** | 407 | 1,091 |
| One allgather, and every rank adds | 68 | **338** | **570** |

At 64 KiB the allgather is two to five times slower than slices. So it now serves up to 256 KiB from all
members between nodes, and slices within one node are small. Not tried: 8 KiB of values in the votes,
which would take one round, but is no longer "a few values" and needs a large MTU.

## Where that leaves us

Open MPI 5.0 over TCP, bare and followed by `MPI_Barrier`, which gives it Landfall's guarantee:

| Call | Layout | MPI | MPI and barrier | Landfall, `none` | Landfall, `jitter` |
|---|---|--:|--:|--:|--:|
| Barrier | 4×8 | 52 | | 45 | 79 |
| Allreduce, 8 bytes | 4×8 | 83 | 133 | 45 | 87 |
| Allreduce, 8 KiB | 4×8 | 116 | 169 | 202 | 478 |
| Broadcast, 8 KiB | 4×8 | 60 | 95 | 97 | 140 to 246 |
| Halo | 4×8 | 39 | 65 | 108 | 218 |
| Allreduce, 8 KiB | 16×2 | 189 | 267 | 405 | 633 |
| Broadcast, 8 KiB | 16×2 | 73 | 138 | 238 | 420 |
| Halo | 16×2 | 35 | 114 | 215 | 417 |
| Allreduce, 8 KiB | 1×32 | 20 | 22 | | 43 |
| Broadcast, 8 KiB | 1×32 | 9 | 12 | | 11 |
| Halo | 1×32 | 7 | 11 | | 17 |

Most of these miss. A broadcast or halo takes two rounds of votes where MPI's barrier is one: P5 wants
every member alive to vote after the last has entered, and a rank that does not hear from all learns of
that only by the entry vote. Carrying a small broadcast in that vote would break the same promise.
