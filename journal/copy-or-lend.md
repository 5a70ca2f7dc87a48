# Ordinary memory: copy it or lend it

## The problem

[Lanes could use ordinary memory where it lies](ordinary-memory.md). Blocks for the node's other ranks, arrays with strides, and memory that
lanes cannot reach still went through a copy in shared memory. That copy took time, and it grew with the buffers.

## The design

- Each side of a step says which of its blocks are copied, and which are **lent**. It decides once for lanes and once for neighbours (`c782926`).
- A call's copies have a room of 12 MiB. What does not fit is lent, even where that is slower.
- A neighbour reads a lent block with `process_vm_readv`.
- Where the kernel may not copy, a thread of the **owner** does, on request. It reaches only what an open step has lent.
- The owner of an array with long rows shows where they lie, so that the kernel can take them in one copy (`61a8400`).

[The manual](../docs/api.md#ordinary-memory-and-strides) says who copies when, and what is still copied at any size.

## What was tried

The variables of `c782926` choose among the ways: `X_LEND` has a bit for each borrower, `X_OWNER` leaves the copying to the owner, and `X_HUGE` asks for
huge pages when a buffer is used again. The machine ran nothing else. Each cell is the p50 in ms, as the median and range of three rounds.

| Lent to | 64×16, 8 KiB | 16×16, 64 KiB | 16×16, 8 KiB | 2×16, 512 KiB | 1×32, 256 KiB |
|---|--:|--:|--:|--:|--:|
| Nobody | 808 (793–841) | 398 (396–407) | 54.7 (53.7–56.8) | 36.3 (35.9–36.8) | |
| Lanes that send | 717 (714–723) | 341 (334–346) | 47.5 (47.3–50.1) | | |
| That, with huge pages | 722 (705–723) | | | | |
| Neighbours | | | | 33.1 (32.6–34.9) | 8.6 (8.5–9.1) |
| That, with huge pages | | | | | 8.5 (8.4–8.8) |
| **Lanes on both sides, and neighbours** | 688 (667–707) | 273 (271–282) | 43.7 (43.3–43.7) | 26.1 (25.8–26.3) | |
| That, with huge pages | | 288 (286–301) | | 25.1 (24.6–26.3) | |
| Through the owner's thread | | | | 86.4 (86.3–89.2) | 26.1 (25.8–26.2) |
| *Private memory* | | 250 (244–259) | | 23.6 (22.1–24.0) | |
| *MPI* | | | | | 8.9 (8.7–9.1) |

Lending to all takes 15 to 31% less time than copying, and about a tenth more than private memory. On one node it is level with MPI.
Huge pages gained 4% at best and lost 5% at worst, so the library does not ask for them.

**A wrong guess.** `ae528f4` lent only blocks from 128 KiB on to lanes, and from 48 KiB on to neighbours. It copied smaller ones with streaming stores.
With all 32 cores at work, memory is the limit, and the copy lost even at 8 KiB. So `ae8b634` lowered the thresholds:

| Borrower | Lent from |
|---|---|
| Lanes | 2 KiB a block, and 256 KiB in all |
| Neighbours | 8 KiB a block |

The runs above do not locate either crossing. [Earlier ones](ordinary-memory.md#what-was-tried) do so for lanes.

## Smaller steps

These figures come from other runs, whose ranges were not kept.

| Change | Result |
|---|---|
| Spin while an owner copies, which saves two wake-ups for each request (`99a4704`) | 18.4 to 9.3 ms at 1×16 with 1 MiB. The table's row for the owner is older. `aac45c7` spins on shared cores too. |
| Lend to carriers, the neighbours that send a rank's blocks to other nodes (`aac45c7`) | A gain of 4% at 8 KiB, and 18% at 32 KiB |
| Leave rows of 1 KiB to their owner (`aac45c7`) | Faster than through the kernel |
| Order small blocks in tiles, so that one `recvmmsg` holds 7 adjacent blocks for each of 4 ranks | 187 to 179 ms at 32×16, and 49.0 to 47.3 at 16×16 with MTU 1,500. It is only a sketch, and not in the product. |
| Read whole rows ahead | A loss of 10% |

Tiles gain because a call has a high fixed cost. A bare sketch, with cold blocks of 8 KiB, took so many µs a block:

| Adjacent blocks in a call | 1 | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|--:|
| `process_vm_writev` | 6.28 | 4.95 | 3.31 | 3.25 | 2.88 |
| `process_vm_readv` | 8.58 | 5.73 | 4.99 | 4.00 | 3.63 |

## The preload's rounds

The MPI preload packed a large call in eight rounds, and so needed an eighth of the buffers. Members now agree on as many rounds as keep each side
near 4 MiB (`4d0fa12`). Rounds take three small steps more, so they begin only at 16 MiB.

## The owner's thread under ThreadSanitizer

In an allgather in place, a rank touches the pages of `receive`, and its thread later reads the rank's own block from them. ThreadSanitizer reported a race.
It was none: the rank enters the step only after the touch, and a neighbour asks only once it has seen that entry. But that order runs through another process.
The same holds for blocks that a rank receives, and then lends to its neighbours.
The rank now also releases a counter before it shows any blocks, and the thread acquires it before it copies. The loans' mutex would do too, but a rank would then wait for another step's copy.
