# Ranks on shared cores take turns

## The problem

[With the teller](pencils.md), pencils of ordinary memory still took twice as long as Open MPI's on one machine: 21 against 10 ms at 16×16 with 64 KiB,
and 199 against 95 at 64×16 with 32 KiB. Times here are the p50 in ms of the slowest rank, for 16 teams, and each figure is one run. Compare only within a table.

- *Busy* is 16 cores of that machine, an AMD EPYC with fast memory, beside builds. Equal runs differ by a fifth.
- *Quiet* is 32 cores of an older one, which memory limits.

## The roofline

A trace of every send and read gives 19 µs for a rank to send 32 KiB, and 14 µs to receive it. About 7 µs of a send are the kernel's way through the bridge, whatever the size.
At 32×16 on 16 cores that makes 33 ms. A lane needs about 85 µs for a train of 56 KiB, or 48 ms, since it pins and copies each page twice more. The step took 101.

| Trace or profile | What it showed |
|---|---|
| Lanes at 32×16 | Of all processor time, lanes had 62%, pinning 9%, and idle cores 14%. Under half of the sends with blocks were full trains. |
| Ranks at 8×16, 64 KiB | The last rank *entered* 7 to 12 ms after the first, in a step of 11 to 14. |
| Its context switches | Sixteen ranks queued on one core while others were idle. Each train woke its target, mostly on the sender's core. Waits then lasted over 10 ms, after which ranks sleep and leave their homes, so this never ended. |
| One such rank | Its window of 64 KiB let out a train or two each time that it ran. With 63 peers it had 8 KiB of standing credit, so every block waited for a grant. |

## The decision

- A team with one member on each node sends blocks of 8 KiB or more from rank to rank, on up to 65 nodes. Ranks with a core each already did.
- While they do, the node's waiting ranks and lanes only yield, each on its home core (`shm/turns.hpp`, `1dfd76f4`). A rank then finds many trains at each turn, and nobody is woken.
- The ranks of one core each have the window that one rank would have there. A rank gives all but 1 MiB of a large socket as standing credit (`182d702f`).

| Busy | 32×16, 32 KiB | 8×16, 64 KiB |
|---|--:|--:|
| Before | 101 | 8.2, 11.0 |
| Ranks drive and sleep, with a large window and credit | 70 | |
| That, bound to their cores | 65 | |
| Ranks yield, and lanes sleep, bound to their cores | 60 | 6.9, 6.8 |
| Ranks yield, and run their own ballots | 61 | 5.3, 6.6 |
| **Ranks and lanes yield** | 54 | 4.9, 5.0 |
| *Open MPI over UCX* | 42 | 3.9, 4.2 |

| Quiet | 64×16, 32 KiB | 16×16, 64 KiB | 32 KiB | 16 KiB | 8 KiB |
|---|--:|--:|--:|--:|--:|
| Before | 242 | 27.3, 26.4 | 15.2, 15.1 | 12.0, 12.7 | 6.6, 7.2 |
| Lanes drive, and all yield | | | 13.8, 15.4 | 11.2, 11.6 | 6.1, 7.0 |
| Ranks drive, and all yield | 313 | 24.4, 23.2 | | | |
| That, with the window | 259 | 23.4, 23.1 | 13.5, 13.3 | 7.9, 8.1 | 5.4, 5.8 |
| With the credit instead | 257 | | | | |
| **With both** | 215 | | | | |
| *Open MPI over UCX* | 205 | 18.9, 19.3 | | | |

## What lost

| Design | Result |
|---|---|
| **Receiving straight into the target.** The rank peeks at a train's first header, and scatters the payloads to the part of that block that nothing has written. It checks them there, and moves those that it guessed wrong. | Busy, 8×2 with 128 KiB: 0.83, 0.81, 0.89 against 0.83, 0.85, 1.14. At 8×16: 5.3, 5.5, 6.0 against 5.7, 5.8, 5.8. At 4×4 with 2 MiB: 4.5, 4.2, 5.0 against 4.2, 5.1, 5.4. 2DECOMP&FFT did not gain. The copy that it saves is from the cache, and each train costs a second call. |
| Lanes drive, and ranks copy both sides for them | Quiet, 64×16: 259 against 242. Busy, 32×16: 98 against 118. |
| Ranks yield beside lanes that sleep and are not bound | Busy, 32×16: 106 against 93 for ranks that sleep. No core is idle, so the lanes wake each other onto one. |
| Binding ranks to their homes, while they wait or for good | One quiet run of 174 against 208 did not repeat. Rows and columns on six cores took 128 and 119, or 127 and 102, against 112 and 109. |
| Fewer votes in a round, at 8×4 with 128 KiB | Quiet: 2.03, 1.93, 2.07 at radix 3, against 2.14, 2.37, 2.12. A real network pays more for the second round and less for a send, so the radix stays. |

Two small changes are kept although no run shows their gain beyond the noise. A step opens its region before it reads the socket, so that blocks which wait there are not copied aside.
And a rank that writes past the cache fences once for each pass, not for each datagram.

## What it costs

| Case | Ranks | Lanes |
|---|--:|--:|
| Busy, 16×16, 32 KiB, links of 2 Gbit/s | 34 | 43 |
| The same behind queues of 128 KiB | **65** | 46 |
| 16×16, 32 KiB, sockets of 208 KiB | 22 | 64 |
| 64×16, the same | **495** | 390 |

For the last row's sake, ranks drive only if a socket holds 8 KiB from every peer. The last two rows are from the quiet machine while its host took some of its time.

## What is left

| Quiet, as built | Landfall | Open MPI | Ratio of the medians | Aim |
|---|--:|--:|--:|---|
| Pencils, 64×16, 32 KiB | 187, 172, 175 | 180, one run | 1.03 | 1.1, missed |
| 16×16, 64 KiB | 20.8, 21.5, 22.4 | 18.4, 18.4, 19.0 | 0.86 | 1.0, missed |
| The same, preloaded | 21.4, 21.3, 21.0 | Those runs | 0.87 | 1.0, missed |
| 16×16, 8 KiB | 5.58, 5.59, 5.94 | 3.35, 3.50, 3.44 | 0.62 | 0.6 |
| 8×4 in four teams, 128 KiB | 1.92, 1.96, 2.08 | 1.66, 1.53, 1.64 | 0.84 | 1.05, missed |
| The world at 4×8, 8 KiB of ordinary memory | 0.69, 0.74, 0.73 | 0.57, 0.60, 0.58 | 0.80 | 1.1, missed |
| That on private memory with a late rank, as the mean | 0.86, 0.87, 0.86 | 0.79, 0.77, 0.77 | 0.90 | 1.0, missed |
| Rows and columns of 8×16 on six cores, preloaded; another series | 112, 109 | 89, 73 | 0.74 | 0.83, missed |

Uneven blocks are slower than even ones. For the world at 16×16 with 8 KiB of ordinary memory, `alltoall` took 41.9 twice, `alltoallv` 48.9 and 47.4, and that with `--skew` 64.0 and 63.2.
On private memory they took 38, 40 and 49. That was not profiled.

With a core for each rank, at 8×2 with 128 KiB, the usual rank has all its blocks after 0.55 ms, the slowest after 0.8, and the call ends 0.1 ms later. Open MPI takes 0.63.

- A block of 128 KiB is two trains and one datagram more, so a rank makes 21 sends for its blocks, and 14 for the vote and its confirmation.
- The default profile delays some datagram of nearly every phase, and MPI has no such delay. Without it, the quiet machine took 1.95, 2.05, 1.97 at 8×4, against 2.14, 2.37, 2.12 and MPI's 1.71, 1.86, 1.65.
- In rows and columns without barriers, the copies cost what MPI's do. A third of the processor time is yields, since each call waits for its team's slowest rank, and MPI's do not.

`3f24e08` has the variants of this entry behind switches, as a patch.
