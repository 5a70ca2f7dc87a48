# What ordinary memory costs a lane

## The problem

On a new machine, 64×16 with 8 KiB took 510 ms on memory from `malloc`, and 253 on private memory. [Earlier work](copy-or-lend.md) had found
only 1.4 times. So the machine matters, and this entry has two:

- **Zen 5:** 16 cores of an AMD EPYC virtual machine, beside builds on its other 16. A miss of the cache is its limit.
- **Zen 3:** all 32 cores of one that ran nothing else. The memory's bandwidth is its limit.

At 32×16 on Zen 5, the two calls that copy took 39% of all processor time. Half of that found and pinned pages, a quarter copied, and a fifth was
each call's search for the process and its rights.

## Timing beside noise

Equal runs on Zen 5 differed by a quarter, which hid every gain. So the variants took turns **step by step in one job**, and each figure below is
the median of a variant's step over the baseline's step of the same round. Eleven to 31 rounds resolve about 3%.
`810b3a0` has the switches and the program, as a patch.

## What was tried

Time over that of the code before, so less is better. Zen 3 has three runs. The host disturbed the first.

| Variant | Zen 5 | Zen 3, 64×16, 8 KiB | Zen 3, 16×16, 8 KiB |
|---|---|---|---|
| Private memory, the roofline | 0.50 at 32×16, 8 KiB | About 0.62, from separate runs | |
| Copy both buffers whole, with streaming stores | 0.70 there | 1.05, 1.03, 1.06 | 1.18, 1.23, 1.15 |
| Copy only `receive` | 0.85 | | |
| Copy only `send`, and send target by target | 0.81 | | |
| **Huge pages** | 0.91 there, 0.87 at 16 KiB, 0.81 at 16×16 with 32 KiB¹, 0.80 at 2×8 with 1 MiB | 0.96, 0.97, 0.97 | 0.99, 0.96, 1.00 |
| **Then tiles of four targets** | 0.93, 0.91, 0.97 in three series | 1.06, 1.01, 1.00 | 0.95, 0.93, 1.01 |
| **Then one room for trains in and out** | 0.97 | 0.94, 0.94, 0.87 | 1.01, 0.99, 0.96 |
| In its place, send each train as soon as it is fetched | 0.96 | 0.92, 0.85, 0.94 | 1.04, 1.07, 0.98 |

¹ With two peers at a time and longer reads, which gain about 3% by themselves.

At 2×16 with 512 KiB on Zen 3, huge pages gave 0.96, 0.95 and 0.95.

These gained nothing, or lost, on Zen 5: tiles of 7 or 8, trains that end with their source, 8 or 16 trains for each read, no gate for reads,
and passes of one train (1.10). Tiles cost 14% at 2 KiB and 7% on private memory, so only lent blocks of over 4 and up to 32 KiB get them.

## Choice

The three in bold. None loses on either machine beyond the noise.

- **Whole copies win on Zen 5, and lose on Zen 3.** After the three, they are about level with lending on Zen 5. They also double the memory, so no choice at run time was built.
- Sending each train at once is about as good as the shared room. But it would let datagrams leave in the middle of a pass, before the lane knows whether a landing has failed.
- The library now changes the program's pages, though not their contents. So it takes only 2 MiB stretches that the process has to itself in full, which
  costs no memory. It heeds `MADV_NOHUGEPAGE` and an administrator's `never`, and stops once Linux finds no huge page.
- It moves them from the second loan on, [a few at a time](bugs/huge-pages-stall-a-step.md).

**The program's own loops gain too.** Preloaded CaNS at 4×4 went from 240 and 202 ms a step to 189 and 154, where plain MPI took 241 and 214. That is no merit of
the exchange: on a machine that gives huge pages always, both would have it. 2DECOMP&FFT gained 5%, and ecTrans nothing that two runs can show.

## Wrong guesses

- That huge pages gain nothing. That was measured, but only on a machine like Zen 3.
- That they would close the gap. With 94% of the buffers on them, Zen 5 still takes 1.6 times as long as on private memory. The kernel's copies have no streaming
  stores, so they push everything else out of the cache: even the route lookup then takes twice as long.
