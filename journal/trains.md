# What a byte costs a lane

## The problem

At 64×16 with 8 KiB, a step took about 505 ms on 32 cores. A bare sketch of the same exchange, without credit, windows or
failure detection, took 411, and 330 where it sends by reference. The aim was nine tenths of the better sketch. **It is missed.**

The figures come from two AMD EPYC virtual machines, with nodes as network namespaces on a bridge:

- **Quiet:** all 32 cores of one that ran nothing else. It is bound by memory.
- **Busy:** 16 cores of one on which builds ran. Equal runs there differ by a fifth and at times by half, so compare only within a row.

Most were taken while ISA-L still left the upper vector state dirty (`base/vector_state.hpp`). That slows SSE code, so they may overstate our own share.

## The roofline

A byte is read for its checksum, copied into a packet, copied out of it, checked, and stored. This kernel also clears the
packet's pages. Two of those passes must reach memory. Two more do once the packets in flight exceed the cache, as the
256 MB of 64 nodes do. The sketch's 411 ms are then 82 GB/s, and its 330 ms, with three passes, 77 GB/s.
That is arithmetic: the machines have no counters.

| ns a byte; a cycle is about 0.38 | Passes through memory | Alone, in a loop | Sketch | Landfall before |
|---|---|--:|--:|--:|
| Both checksums | 1 | 0.08 | 0.16 | 0.12 |
| Clearing and filling the packet | 0 or 1 | 0.01 for the copy | 0.05 | 0.07 |
| Copying it out | 0 or 1 | 0.01 | 0.07 | 0.08 |
| Landing | 1 | 0.04 | 0.04 | 0.06 |
| The rest of the kernel, with the first step's page faults | | | 0.25 | 0.39 |
| The protocol, and all else | | | 0.07 | 0.14 |
| All | 2 to 4 | 0.14 | 0.65 | 0.86 |

The last two columns are profiles of the lanes at 32×16 on the busy machine. The largest part is the kernel's work for each
train, which UDP limits to 64 KiB. Our trains are as full as the sketch's. Our own code has no hot spot: hardly a function has 1%.
At MTU 1,500 it was a quarter of a lane. For a sixth of a step, the cores ran ranks or nothing.

## What was kept

| Change | Where | Before, ms | After |
|---|---|---|---|
| A train has one feedback, the pieces of a block in it share one record, and only its first datagram goes through the receiver's whole protocol (`f6b177f`, timed with `1ff0a05`) | Busy, 16×16, MTU 1,500 | 39.9, 43.7 | 36.1, 39.9 |
| A train is checksummed just before the kernel copies it (`ed091cf`). That copy's samples halved. | Quiet, 64×16 | 510, 528, 584 | 487, 503, 532 |
| | Quiet, 2×16, 512 KiB, 16 lanes, MTU 1,500 | 23.1, 24.5, 25.1 | 23.5, 23.9, 24.9 |
| Both, with other work of that day | Busy, 2×4, 1 MiB, two lanes, MTU 1,500; median and range of six | 7.7 (7.3–9.0) | 6.4 (5.1–7.0) |
| | Busy, 4×4, 8 KiB, ranks drive | 0.25, 0.26, 0.32 | 0.24, 0.26, 0.28 |
| Datagrams of 9,372 bytes on links of 65,535 (`4ffaa9b`). A send took only one half of a 64 KiB block. | Busy, 8×16, 64 KiB | 44.2, 44.3 | 40.5, 42.1 |

All together, with the day's other work and the vector state mended, at 16×16 on the busy machine:

| ms | Before | After | The sketch, copying |
|---|---|---|---|
| MTU 65,535 | 37.8, 41.9, 42.2 | 36.9, 37.8, 40.6 | 24.9, 25.0, 28.7 |
| MTU 1,500 | 45.5, 47.1, 47.7 | 43.7, 44.0, 44.6 | 28.0, 28.2, 28.5 |

**Feedback rides on the blocks of its pass** (`6d464c8`). A timer sent an acknowledgment, and the same pass then sent blocks to
the same peer. In the simulator's `overhead` seed 1, datagrams beyond the blocks' own fell from 10.1% to 7.0%.

That applies only with over four peers, and not on a slow link. Without those limits, `hidden_queue_pause`, a suite of a few nodes, ended 5 jobs of 800 where
it had ended 2, and two of them were among the seeds that CI runs. The usual rate of [that bug](bugs/hidden-queue.md) is 3 in 800, so this may
be chance; it was not settled. `memory` seed 1 failed too. No gain had been measured with few peers, so those jobs were left as they were.

## What lost

`8f991f5` has a switch for each. Quiet machine, three runs each, in ms:

| | 64×16, 8 KiB | 2×16, 512 KiB, MTU 9,000 | The same, MTU 1,500 |
|---|---|---|---|
| As kept | 487, 503, 532 | 19.5, 20.3, 22.6 | 23.5, 23.9, 24.9 |
| Prefetching 4 KiB ahead of the checksum, past the cache | 498, 502, 518 | 22.9, 23.0, 23.9 | 24.2, 25.3, 26.0 |
| Building a train in one buffer | | | 24.8, 26.4, 26.5 |
| Huge pages, by `MADV_COLLAPSE` | 509, 525, 545 | 22.6, 23.7, 25.0 | 22.3, 23.7, 26.9 |
| One train out and two inlets in a pass | 512, 521, 532 | | |
| 256 KiB in flight from a lane, not 1 MiB | 531, 554, 554 | | |
| Both of those | | 22.6, 22.8, 23.5 | 24.9, 25.9, 27.4 |
| By reference, five datagrams to a train | **454, 462, 476** | Failed, untraced | |
| That, on huge pages | **428, 436, 448** | Failed, untraced | |
| The sketch, copying | 407, 408, 428 | | |

- **Huge pages** gained 3% at 32×16 on the busy machine. Making them took 3 ms a MiB, six times as long as reserving small pages.
- **Our own CRC32C**, which folds with VPCLMULQDQ, took 58 ns for a datagram of 1,472 bytes, and ISA-L's 52. The guess that ISA-L is slow to start was wrong.
- **Fusing it with the landing** took 412 ns for 8 KiB against 372, or 281 against 315 on huge pages. The core already overlaps one datagram's stores with the next one's checksum.
  Checking a whole train first took 479, so the receiver still checks and lands each datagram in turn.
- **Streaming the half lines** at which pieces meet (`1ff0a05`) was to gain the 7% that a profile showed around them. Timed by itself on the final code, it gave
  6.1 ms against 6.4 at 2×4, and 54 against 52 at 16×16. It was taken out.
- **Link-time optimization** of the engine drowned in the busy machine's noise.

### Sending by reference

`vmsplice` and `splice` hand the kernel the source's pages. That gained 8% on the quiet machine. On the busy one it cost us 19% at 16×16, in
one run, and the sketch 23 to 39% at 16 to 48 nodes. It pays only where memory is the limit, so it needs a choice at run time.

`c5a484d` is a second design. A packet holds only 17 pages or headers, so it copies a train's start, refers to the rest, and times both ways.
A sender's own times did not tell which is better:

| Busy, 24×16 on 8 cores, beside 8 that copy memory; single runs | Copied, ns a byte | By reference | Step, ms |
|---|--:|--:|--:|
| One train in twenty by reference | 0.26 | 0.58 | 217 |
| Nineteen in twenty | 0.22 | 0.30 | 194 |

The way that is seldom tried is cold, and the gain falls to the receiver and to all other users of the memory. A sound choice must
switch the whole job and time whole steps. [A later entry](by-reference.md) builds that. At MTU 9,000, 4% of its
trains failed with `EMSGSIZE` and were copied. `MSG_ZEROCOPY` copies on these links, so it could not be tested.

## Not built

- **A header of 64 bytes, not 96.** A block of 8 KiB takes six datagrams of 1,500 bytes either way, and large blocks would take 2% fewer. The feedback would need a datagram of its own.
- **Keeping a plan's queues from step to step.** Reading orders, filling queues and all allocation are under 1.5% of a lane at 32×16.
- **One record for a train of several blocks.** Writing and reading records is 1.5% there.
- **Fewer resends behind short queues.** With queues of 128 KiB, 11 to 13% are resent at 16×2 and 2 Gbit/s,
  and 26 to 31% at 16×8, 1 Gbit/s and MTU 1,500, both before these changes and after. The aim is 5%.
  `sim.short_queue_resends.too_many` expects the same of the simulator, which resends 35 to 43%.
