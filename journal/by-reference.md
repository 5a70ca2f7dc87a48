# Short queues, and sending by reference

## The problem

At 64×16 with 8 KiB on 32 cores, a step took about 520 ms. The bare sketch takes 400 to 420, and 320 to 335 where it sends by reference.
[An earlier entry](trains.md) had found that this pays on some machines and loses on others, and left the choice unbuilt.

Variants took turns step by step in one job, so a ratio is the median over rounds of a variant's step to the first variant's.
`patches/lane-trials.patch` has the switches and the program, for `9eb88bf7`. There were two machines:

- **Zen 3:** all 32 cores of one that ran nothing else. The memory's bandwidth is its limit.
- **Zen 5:** 4 cores of one on which builds ran, at 16×16. Misses of the cache are its limit.

## Where the time went

On Zen 3, in ms of each core's step, under the profile `jitter`. Ranks read their own clocks, and idle time is the kernel's count.

| | Before | With short queues, by reference |
|---|--:|--:|
| The step | 513 | 409 |
| Lanes, with the control threads and the launchers | 455 | 351 |
| Ranks: the schedule, the copies within the node, and waking | 18 | 16 |
| Their two threads that beat every 100 ms | 20 | 14 |
| Idle | 20 | 28 |
| Until the last rank has entered | 37 | 24 |
| From 90% of the bytes to the last | 62 | 52 |
| From there until the last rank returns | 5 | 5 |

So the gap of 190 ms to the better sketch had these parts:

| Part | ms | Is it gone? |
|---|--:|---|
| Trains that lay in their receivers' sockets and rooms until they had left the cache | 70 | Yes |
| The copy into the packet | 35 | Yes |
| Ranks and their threads, which the sketch hardly has | 35 | No. With a core for each rank it is a 32nd of that. |
| Idle cores while ranks enter and while the last lanes finish | 25 | No |
| The protocol, the control threads, and the two blocks of seven that are still copied | 30 | No |

A lane sent 148,000 full trains a step, as the sketch does. It also made 12,000 sends of a few blocks, most of them delayed by the profile, and 9,000 without any.

## Short queues

| Variant, copying | Zen 3 |
|---|--:|
| **A lane serves one peer at a time**, not four | 0.91 |
| Two | 0.99 |
| **It takes one train from its socket at a time**, not four, and so uses one room | 0.96 |
| It sends nothing until all its ranks have entered | 0.98 |
| All three, and 32 trains read before it sends | 0.85 |
| Then at most 256 or 128 KiB out to a peer | A further 0.98, but 1.02 and 1.06 by reference |
| Then passes of one train | 1.00, but 1.09 by reference |
| Passes of four times the size | 1.05 |
| Blocks in the order of their targets, as in the sketch | 1.03 |
| A yield after each pass, so that ranks enter sooner | 1.03 |
| Home cores and five yields | 1.07 |
| One lane, or four | 1.08 and 1.00, from separate jobs |

The two in bold were kept. Together they gave 0.86, in a run that the host disturbed. On Zen 5 all three gave 0.92.
One peer at a time holds only for lanes that share their cores, and only while the link is not the limit: a lane with a core of its own would wait idly for each peer.
So **only jobs with many nodes on one machine gain from it**. With 32×8 on shaped links it changed nothing: 224 ms against 230.
Waiting for all ranks would let one late rank hold up its node, for 2%.

## By reference

A packet has 17 pieces of memory, and a block of 8 KiB with its header takes three. That explains the earlier `EMSGSIZE`: the copied part takes a piece for each 32 KiB, and may begin in the middle of one.

| Variant, over a copy | Zen 3, 64×16 | With short queues | 16×16 | 2×16 apart, 512 KiB | Zen 5 |
|---|--:|--:|--:|--:|--:|
| **Trains of seven, of which two are copied** | 0.92 | 0.93 | 0.84 | 0.95 | 1.16, 1.22 |
| Trains of five, none copied | 0.89 | 0.93 | | | 1.18 |
| The first, on huge pages | 0.90 | | 0.81 | 0.93 | 1.01 |
| Huge pages alone | 1.00 | | 1.00 | 0.99 | 0.94 |

The first needs no change to the protocol, and keeps the trains as long. Huge pages for private memory took 8 s to make at 64×16, and are not built.
Prefetching each page's first lines before the checksums gained nothing on either machine.

**The choice.** Each rank sends the 2nd, 8th and 32nd step of an exchange by reference, and then every 256th, and copies the next. It goes on by reference if that took under 98% of the copy's time,
by the median of the last three trials. All ranks count alike, so the whole job tries one way at a time, and no message is needed. A step's time includes waiting for late ranks, so such a job may choose either way.

**Why it is safe.** Linux does not say when it lets go of a page.

- A payload changes only after its step has closed. A datagram that is still on its way then fails its checksum, which was computed when it was sent.
  After a commit only a second copy can be on its way, so a lane copies for a second after any resend.
- Headers go to pages that are never written twice. A ring that is reused would lose what waits for a paused peer. It was no faster beyond the noise.
- If `vmsplice` or `splice` fails, the open packet is ended by a plain send. A seccomp filter that kills for them is found by a child.

## Ordinary memory

| Variant, 64×16 on Zen 3 | Over private memory, before the changes above | |
|---|--:|---|
| Small pages | 1.43 | Ranks take 48 ms of each core, not 18. |
| Huge pages from the start | 1.28 | |

- **Touching the pages.** A rank touched every lent page in every step. At 2×16 with 512 KiB, the first bytes landed after 7 ms, where private memory needs 1, though moves to huge pages had a part in that. A repeated range is now sampled.
- **Moves to huge pages** got a 32nd of each rank's time, which is all of the time where 32 ranks share a core. One step at 64×16 took 3.6 s for it. Ranks on one core now share that 32nd, and begin in turn.

These were timed while the host took a tenth of the cores, so the figures are the processor time of a step, over that of lending. Two equal variants differed by 7%.

| Variant | Zen 3 | Zen 5, by the step's time |
|---|--:|--:|
| No gate, which is unsafe | 0.92 | 0.92 |
| Tiles of 8 or 16 targets, or none | 0.97, 0.99, 1.05 | |
| Neighbours' blocks are copied, not lent | 1.01 | 0.93 |
| `receive` is copied whole | 1.06 | 0.87 |
| Both are, which needs 16 MiB | 1.56, with a slow first step | 0.70 |

**The aim of 1.2 is missed.** The kernel must find and pin each page for each copy, and cannot write past the cache. Linux has no call that maps another process's anonymous pages.
Turning the program's pages into shared ones would change what `fork`, `free` and `madvise` do to them, so it was not tried.

## All together

`2f346755` against the commits of this entry, with [the nap](where-the-time-goes.md#why-do-eight-lanes-lose-there) and the first half of `patches/wake-fewer-lanes.patch`.
Zen 3 under the profile `light`, as the p50 in ms of three runs in turn. No block was wrong.

| Case | Before | After |
|---|---|---|
| 64×16, 8 KiB. The sketch takes 313, 327 and 335 by reference. | 521, 524, 527 | 421, 423, 429 |
| The same on ordinary memory | 701, 739, 747 | 643, 661, 685 |
| The slowest of its five timed steps | 765, 765, 791 | 648, 677, 702 |
| That whole job of seven steps, in s. On the library's memory it now takes 9.1 to 9.3. | 12.6, 12.8, 18.2 | 10.0, 10.3, 10.6 |
| 16×16, 8 KiB | 35.5, 36.0, 36.8 | 30.4, 31.9, 36.7 |
| 16×16, 64 KiB, ordinary | 282, 290, 293 | 261, 275, 280 |
| 2×16 apart, 512 KiB, MTU 9,000 | 20.7, 21.6, 22.6 | 19.0, 20.0, 22.5 |
| The same, MTU 1,500 | 21.2, 22.0, 23.3 | 21.1, 22.4, 24.4 |
| The same, MTU 9,000, ordinary | 28.7, 29.5, 30.4 | 26.5, 29.6, 29.6 |
| 4×8, 8 KiB | 0.47, 0.50, 0.57 | 0.52, 0.53, 0.55 |
| 16 pencils at 16×16, 8 KiB | 4.6, 4.8, 5.7 | 4.8, 5.4, 5.5 |
| 4×8, 64 KiB by lanes, 10 Gbit/s | 11.3, 11.4, 11.6 | 11.3, 11.3, 11.4 |
| 32×8, with two slow links | 221, 221, 222 | 222, 222, 223 |

So we have 0.77 of the better sketch's speed, where the aim is 0.9. Ordinary memory takes 1.56 times as long as the library's: it gained less.
The run of 36.7 ms may have chosen to copy after one disturbed trial. That was not recorded.

## One node under its whole load

The aim is 50 steps a second for a node of 16 cores with 63 peers. **It is missed.** All runs are on Zen 3, at an MTU of 9,000.

| The peers | Steps a second |
|---|---|
| 16 ranks each, while the host took a tenth of the cores. Their 1,008 ranks and 1,008 lanes were the limit. | 10, and 15 where each kept to one lane |
| One rank each, which marked its blocks of 8 KiB by `ready` | 39, 42, 42; on ordinary memory 38, 38, 38 |

Plans have since come to merge such parts. So `benchmarks/one-node` now sends a row as one block, or has a plan for each block. Neither form has been timed at this size.

The step was not profiled. Two nodes move twice the bytes in 20 ms, so the node's own lanes are probably not the limit. Each peer still has 16 lanes, and each order to open wakes all of them.
`patches/wake-fewer-lanes.patch` wakes only those that have blocks to send, or early blocks to land. Its first half, for orders to write, passed 399 of the simulator's 400 tests that were run, and `unseen_verdict.split`, which pins seeds, failed with it.
Its second half has never been built. That must count the steps that await an opening, where it now searches them in each pass, and needs a schedule for the race between the flag and the order.

## Wrong guesses

- That the lanes' own code was the gap. It was how long their data waited.
- That less in flight would do it. Windows of a quarter of the size gain nothing, since more acknowledgments eat the gain. Fewer peers need none.
- That the sketch's order of blocks mattered.
