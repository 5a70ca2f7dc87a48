# Sending a step's blocks while they are computed

## The problem

Where the link is the limit, no all-to-all beats MPI's by much. A time step can, since a slab may leave once it is computed. Plans in chunks
could do that, at the price of a vote for each chunk, and they gained a third of what hand-written MPI does.

The model here is a split-step solver with two transposes a step and about 21 ms of arithmetic. Unless a table says otherwise it ran on four pinned ranks
on four nodes, with blocks of 1 MiB in 16 slabs, on four cores of a busy machine. Times are ms a step, and runs differ by up to 10%.

## Why the promises hold

`plan.ready(done, all)` lets a released step send a share of each block. Receivers, votes and the wire do not change.

| Promise | Reason |
|---|---|
| P1, P2 | Parts land only in released regions, and are counted like any bytes. The share is rounded down to whole elements. |
| P5, entry | `done` is under `all`, so every block lacks its last element until its source has entered. Blocks still show who has. |
| P5, one-sided calls | A part waits for the calls before its `ready`. A later call can reach a step's buffers only if they are symmetric, or as the local end of a get. A symmetric source sends nothing early, a symmetric target opens its region only after the entry vote, and such a get is refused. |
| P6 | The step counts as outflow from its first early byte, so the votes of other steps are confirmed. |

Refusing every one-sided call between `ready` and `start` was the other option. It would have broken halos within the loop, and other threads.

A rank that has sent a part sends the rest too, without a carrier. Otherwise 8×8 and 4×16, whose blocks are carried at any size, would have gained nothing.
Early parts are not faulted in: the program has just written them, and touching the rest would race with it.

## Who takes the core

| Change | Case, at 2 Gbit/s | Before | After |
|---|---|--:|--:|
| The progress thread keeps away while calls keep coming | Ordinary memory | 35.3 | 26.1 to 26.8 |
| | Its CPU time | 5.6 | 0.03 |
| | Eight plans in chunks | 38.3 | 31.3 |
| A plan's calls yield to a spinning lane | Private memory | 36.3 to 37.2 | 25.7 to 28.6 |
| | The lanes' CPU time | 7.8 to 8.1 | 4.2 to 5.2 |

Blocking MPI took 45.6 to 46.4, and MPI with a send for each slab 26.7 to 27.1.

**The thread** woke for every train. The rule that held it back needed gaps under 0.4 ms, its timer was never moved on, and once awake it stayed until the step's end.
Now a call that does not wait may come up to 2.5 ms after the last. One that waits keeps the old bound, since `start`, 1 ms of arithmetic and `wait` need the thread.
A caller that stands in for it makes passes until one finds nothing, since a single pass sends only 220 KiB.

With longer gaps the thread must work. It then naps for a quarter of a gap, and at most 1 ms, after it has emptied its socket. With two or four slabs that took its CPU time from 3.4 to 4.8 ms
down to 2.3 to 3.8, and the step by 1 to 2 ms.

**A lane** that spins has yielded to the rank, and nothing wakes a thread that is runnable. So it waited for the end of the rank's time slice.

| Lanes, two runs each | Step |
|---|--:|
| Spin, as before | 36.3, 37.2 |
| Sleep at once | 34.2, 40.2 |
| Sleep, on a core of their own choice, and the rank yields | 32.3, 33.8 |
| The same, napping for 1 ms | 29.1, 31.8 |
| **Spin, and the rank yields** | **25.7, 27.2** |
| Ranks drive instead | 27.2, 27.2 |

The first guess was that a streamed plan should change its driver, by a flag in its vote. The yield gains as much, and also serves large teams, which ranks never drive.
A lane whose link is the limit still sleeps, and takes 10 ms of a step of 43. That is hidden there, and costs up to 8 ms where link and arithmetic are nearly equal.

## An idle pass

A waiting rank's pass makes one system call, `recvmmsg`, and it yields between passes. Yielding only every 20 µs changed nothing: 84 to 97 µs against 89 to 98 at 4×1 and 1 KiB,
29 to 38 against 27 to 39 at 2×2, and 6 to 9 on one node. The yield is also when other threads get the session's lock, and a lane the core. So it stays.

## Small slabs and small blocks

A send costs its two ends about 15 µs whatever its size, so a part has a least size, and the library keeps smaller ones back (`api/slab_pace.hpp`). A part also leaves if its sends
take under a twentieth of the time since the last. Here the arithmetic grows with the block, there are 16 slabs, and these are single runs.

| Block | Link | MPI, blocking | Blocking | Every slab leaves | 16 KiB | **32 KiB** | 60 KiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 32 KiB | 2 Gbit/s | 0.83 | 0.99 | 1.76 | 0.85 | 0.98 | 1.14 |
| 64 KiB | | 2.05 | 2.33 | 2.25 | 1.64 | 1.88 | 2.30 |
| 128 KiB | | 4.89 | 5.68 | 3.38 | 3.23 | 3.42 | 4.44 |
| 512 KiB | | 29.6 | 23.7 | 13.4 | 13.5 | 13.9 | 16.1 |
| 32 KiB | Free | 0.63 | 0.75 | 1.64 | 0.96 | 0.85 | 0.85 |
| 64 KiB | | 1.17 | 1.37 | 2.29 | 1.58 | 1.55 | 1.61 |
| 128 KiB | | 2.40 | 2.56 | 3.92 | 3.17 | 2.95 | 2.92 |
| 512 KiB | | 11.4 | 11.7 | 12.2 | 12.5 | 11.8 | 11.9 |

So 64 KiB is the smallest block that gains, and from 128 KiB it gains fully. On free links blocks of up to 128 KiB still lose 13 to 15%, which is the passes of 32 calls a step and the extra sends.

Lanes first counted one send for each node, since their trains mix targets. Brinewave, which marks every line, then fell from 14.7 steps a second to 11.2 at 4×8 and 256 KiB on free links:
64 parts a step, each cut into datagrams of 4 KiB and read by eight lanes. Even with one rank a node, 32 parts of 32 KiB took it from 53 to 38, and 8 parts cost nothing that showed.
So lanes count targets too, and get at most one part a millisecond. Brinewave has not been timed at 4×8 since.

An earlier trial had found no gain at 64 KiB. Its shaper let 256 KiB pass at once, which is all that a node sent, so there was no link time to hide. The table's shaper passes 66 KiB.

## MPI's started calls under the preload

Eight chunks a transpose, at 2 Gbit/s, two runs each. The peer is Open MPI 4.1 over TCP.

| Program | MPI | Preloaded, before | With the thread away |
|---|--:|--:|--:|
| `MPI_Ialltoall`, tested after each plane | 28.9, 29.8 | 34.4, 35.0 | 30.3, 32.9 |
| The same in a later turn | 32.5, 34.2 | | 32.2, 34.1 |
| Persistent, tested | 32.5, 32.7 | 35.4, 38.8 | 30.7, 34.2 |
| `MPI_Ialltoall`, never tested | 51.8, 54.6 | 39.3, 40.0 | 40.1, 42.2 |
| `MPI_Ialltoall`, tested, free links, one run | 27.0 | | 30.8 |

The guess was that the preload lost because a team runs one step at a time. It was mostly the progress thread: persistent calls have a team each, and lost as much.
What is left on free links is a vote for each chunk.

`patches/send-ahead.patch` lets a started step send its blocks while earlier steps of its team still vote or land. It has run in no test.

| Steps that may await blocks at once | Never tested | Tested | Tested, and half is used as it lands |
|---|--:|--:|--:|
| **Without the patch** | 40.1, 42.1 | 32.2, 34.1 | 32.0, 36.0 |
| 1 | 34.4, 34.8 | 33.7, 35.1 | 35.9, 38.1 |
| 2 | 34.6, 35.4 | 32.0, 36.5 | 37.1, 39.2 |
| 16 | 34.3, 36.4 | 33.0, 34.0 | 41.1, 44.9 |
| MPI | 51.8, 54.6 | 32.5, 34.2 | 37.5, 40.8 |

It helps the one program that is already well ahead of MPI, and slows one that waits for its first chunk: steps share the link, and a vote beside data needs a confirmation. So it is left out.

## At size

[The manual](../docs/performance.md#overlap) has the runs of a quiet 32-core machine. At 8×4 `ready` hides 195 ms of the links' 313, where the prototype hid 75 of 188 on another machine.
The rest is no waiting for links: with links four times as fast the step takes 387 ms against 413. A rank's core must carry 29 MB each way, which takes it about 80 ms in a blocking step too, and the
bridge's work runs on the same cores. So no overlap can get under arithmetic plus that, 375 ms. MPI by hand pays about 55 ms for the same bytes, which is its lead of 7%.
Slabs take 9 ms there, so the progress thread does 53 ms of that work. Lanes on private memory took 434 ms, probably because they sleep once the link is the limit.

Eight plans in chunks take 57.1 ms at 4×2, which is 1.47 times blocking MPI. On private memory `ready` took 47.6, but that layout leaves the lanes cores of their own.

Behind queues of 256 KiB we had aimed at 1.3 times MPI by hand, which had taken 55 to 156 ms in earlier runs. Here it took 52.3 to 53.3, and we 53.0 to 53.1. The link alone needs 50, so there was nothing to gain.

## NAS FT

The port is not in the repository. It replaces the loop over iterations by about 80 lines: for each plane of the pencil along z it calls `lf_plan_ready`, evolves, transforms and packs, and after `lf_plan_wait` it unpacks and transforms plane by plane.
The first, forward transform keeps `MPI_Alltoall`. The same loops with `MPI_Alltoall` took 8.7 s on free links, beside the original's 8.2 and 8.5 with `ready`, so the port's own loops are part of its loss there.

## What is left

- Symmetric buffers and plans in place send nothing early. The first must wait for the entry vote. The second could send from its copy, if a source could write before its own region is open.
- A lane whose link is the limit wakes for every train. It could nap beside a computing rank, as the progress thread does.
- The least part is fixed. Half of it would serve slow links better, and twice as much free ones.
- Blocks within a node are copied only after `start()`.
