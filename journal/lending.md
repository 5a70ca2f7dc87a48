# Idle lanes carry blocks for busy ones

This is about the engine-driven step, up to 6d22acf. [The step protocol](step-protocol.md) replaced it.

## The problem

All that a rank sent went through its own lane, and the step waited for the slowest of 32. At 4×8 and
1 MiB a quarter of the lanes' samples were idle spinning. Samples by core and millisecond at 16×16
showed why: most lanes were done after about 14 ms and a few after 21, and which were slow kept changing. A
cache line takes 50 ns between some cores and 230 between others, in groups that the guest is not told
of. A skewed `alltoallv` loads the lanes unevenly by itself, and a `scatter` used one lane of eight.

## Options

| Option | Outcome |
|---|---|
| Put lanes that talk to each other on cores that share a cache | Not built. The groups are hidden and move, and only emulated nodes would gain. |
| Any lane takes the next block from a shared queue | Not built. Every block would cost a shared write, in small steps too, and a receiver could no longer expect bytes by lane. |
| **A busy lane lends to an idle one** (856f426) | Kept. A small step pays two writes to one word. |

A lent block keeps its accounts at home: the helper at each end sends a note to the source rank's lane. So
each of a step's words still has one writer. Only blocks are lent; puts need their one channel for
fences. This departs from "a pair always uses the same channel", which was there for ordering alone.

Credit was the hard part. A sender announced its whole queue, and credit granted for bytes that then leave
by another lane would be lost to the socket for good. Now it announces one train ahead, or four beyond
what is in flight when it depends on grants, and lends only the rest.

## Measured

p50 in ms, median and range of alternating runs, no wrong block. First with lending switched off and on:

| | Runs | Off | On |
|---|---|---|---|
| 4×8, 64 KiB | 7 | 2.21 (2.11–2.44) | 2.16 (2.08–2.38) |
| 4×8, 1 MiB | 5 | 33.9 (31.2–37.1) | 29.1 (28.2–31.6) |
| 16×16, 8 KiB | 5 | 22.4 (21.4–24.5) | 23.1 (21.2–24.3) |

Then 72e0545 against 038c7b9, with all other changes between them, five runs on an older machine. Most
sizes were not used for tuning.

| | Before | After |
|---|---|---|
| `alltoall` 4×8, 8 KiB | 0.646 (0.622–0.719) | 0.655 (0.620–0.681) |
| 4×8, 64 KiB | 4.26 (4.08–5.06) | **4.65** (4.39–4.82) |
| 4×8, 1 MiB | 57.5 (55.3–60.5) | 51.0 (45.9–52.4) |
| 3×10, 200 KiB | 13.2 (12.3–14.4) | 10.4 (9.6–10.9) |
| 16×16, 8 KiB | 35.0 (34.6–36.9) | 34.0 (33.6–35.6) |
| `alltoallv --skew` 4×8, 400 KiB | 25.4 (23.2–28.4) | 23.4 (21.6–23.9) |
| `scatter` 4×8, 500 KiB | 6.35 (4.96–7.46) | 2.14 (1.57–2.22) |
| `gather` 4×8, 500 KiB | 1.24 (1.13–1.48) | 1.15 (1.07–1.20) |
| `broadcast` 4×8, 1 MiB | 1.60 (1.58–2.21) | 1.04 (0.93–1.11) |

**64 KiB may have lost up to 10%.** A second comparison gave 4.12 against 4.54. A third gave 4.76 against
4.48, and there switching off lending, the small first window or the deferred copies changed nothing; its
last round was ruined by the host. The cause, if there is one, is not known.

Copying within the node only when the network leaves a gap, and offering help only with an empty socket,
each gave about 2%, which is at the edge of the noise. Both are kept.

## Wrong guesses, and a near miss

- It should have helped 16×16 and its p99. It did neither: with two lanes little is unannounced by the
  time that one is idle, and the slowest steps are a core that takes no timer interrupt for 20 to 45 ms.
  A stopped lane lends nothing. Spinning without rest, always going home and radix 16 left p99 at 40 ms.
- The first note of landed bytes named only a slot. A plan that is withdrawn while blocks land frees its
  slot, and the note would have counted toward the next step there. It carries the ticket.
