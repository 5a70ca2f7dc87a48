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
| Lend to carriers, the neighbours that send a rank's blocks to other nodes (`aac45c7`) | A gain of 4% at 8 KiB, and 18% at 32 KiB. It was [undone](reader-thread.md). |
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

## The author's own tables

### What each way gains

Times are the p50 in ms on a quiet 32-core AMD EPYC virtual machine, as the median and range of three runs in turn. Every run checked every byte.
The `X_` variables of `c782926` choose among these. Large copies use streaming stores.

| Case | All copied | Lanes read in place | All lent | That, after `MADV_COLLAPSE` | Private memory |
|---|--:|--:|--:|--:|--:|
| 64×16, 8 KiB | 808 (793–841) | 717 (714–723) | 688 (667–707) | | |
| 16×16, 64 KiB | 398 (396–407) | 341 (334–346) | 273 (271–282) | 288 (286–301) | 250 (244–259) |
| 16×16, 8 KiB | 54.7 (53.7–56.8) | 47.5 (47.3–50.1) | 43.7 (43.3–43.7) | | 39.4 (33.5–39.4) |
| 2×16 apart, 512 KiB | 36.3 (35.9–36.8) | | 26.1 (25.8–26.3) | 25.1 (24.6–26.3) | 23.6 (22.1–24.0) |
| 4×8, 256 KiB | 16.8 (16.7–16.9) | | 15.4 (15.1–15.7) | | |
| 1×32, 256 KiB; Open MPI takes 8.9 (8.7–9.1) | 11.8 (11.2–12.6) | | 8.6 (8.5–9.1) | 8.5 (8.4–8.8) | |
| 1×32, 16 KiB | 0.88 (0.87–0.93) | | 0.35 (0.35–0.37) | | |

A second series, on `61a8400` with further switches:

| Case | Copied | Lent |
|---|--:|--:|
| 1×32, 2 KiB | 0.11 (0.11–0.12) | 0.23 (0.22–0.26) |
| 1×32, 4 KiB | 0.25 (0.25–0.25) | 0.23 (0.23–0.23) |
| 1×32, 8 KiB | 0.44 (0.42–0.44) | 0.28 (0.28–0.30) |
| 4×8 by carriers, 8 KiB | 0.74 (0.72–0.76) | 0.71 (0.70–0.72) |
| The same, 32 KiB | 2.30 (2.30–2.43) | 1.89 (1.88–1.92) |
| 4×8, `scatter` of 512 KiB | 3.1 (2.9–3.4) | 2.0 (2.0–2.1) |
| 4×8, `allgather` of 256 KiB | 7.6 (7.0–7.7) | 7.8 (7.6–7.9) |
| 4×8, `broadcast` of 16 MiB | 22 (19–22) | **34 (33–35)** |
| 1×32, 512 KiB in rows of 8 KiB | 22 (21–24) | 14 (14–16) |
| The same in rows of 1 KiB, by the kernel | 23 (22–25) | **35 (34–36)** |
| The same in rows of 256 bytes, by the owner | 36 (35–40) | **45 (44–46)** |
| 2×16 under lanes, 1 MiB in rows of 8 KiB | 68 (68–72) | 55 (55–57) |
| The same in rows of 256 bytes | 97 (96–103) | **131 (131–135)** |
| 8×8, 256 KiB in rows of 256 bytes | 121 (118–125) | **160 (156–171)** |
| 1×32, 512 KiB, with the calls refused | 20 (19–21) | **41 (40–41)** |

**The bold cases pay for the bound on memory.** They are lent only where their copy would exceed 12 MiB. Single runs on a busy machine gave up to 2.7 times
for the broadcast, and twice for short rows. An owner serves one request at a time, and its borrower waits. Reading ahead was not built.
Sleeping for each request took 284 ms at 8×8, so both ends yield instead.

### What lost, and wrong guesses

- **Copying small blocks.** In a bare loop on 16 cores, two streaming copies of 8 KiB took 2.2 µs, and one `process_vm_writev` 6.3. So `ae528f4` copied whatever had room.
  With all 32 cores at work memory is the limit, as the first table shows, and `ae8b634` undid it.
- **Huge pages** gain nothing, and collapsing two buffers of 8 MiB in each of 16 processes took 81 ms.
- **`io_uring`** with buffers that are registered for each step took 4.8 µs a block in that loop, against 3.3 for calls of four blocks. It also needs locked memory.
- **A ring between each pair of ranks** was level with `process_vm_readv` in a sketch on 16 cores (3.1 against 3.2 ms), but needs both ranks to run.
- In `aac45c7`, neighbours began a large shared block at different places, and short rows were prefetched. Neither showed a gain on a busy machine, so both can go.

### The gap at 1,024 ranks

Ordinary memory takes 688 ms, private memory about 500, and the aim was 535. In a profile at 32×16 the two calls had half of the lanes' time. Over half of that pinned pages, and a quarter copied.
These were timed at 32×16 with 8 KiB. Their code was not kept.

| Variant | ms |
|---|--:|
| Private memory | 137 (136–139) |
| As it is | 187 (186–190) |
| A peer's blocks sorted into groups of four targets, so that one call lands up to seven | 179 (177–185) |
| Groups of eight, and eight trains for each read of the socket | 181 (179–189) |
| A source's whole row for a peer in one call, and a copy from there | 206 (201–212) |
| No gate, which is unsafe | 174 (174–184) |
| No touching of the pages | 183 (180–190) |

The groups of four are worth 4%, and are not built. Nothing here closes the gap.
