# Lanes that share cores

## The problem

At 64×16 with 8 KiB on 32 cores of Zen 5, a step took 272 ms and the bare sketch's 177. So much of each core's step went to each part:

| Part | ms |
|---|--:|
| The five passes over the bytes, as in the sketch | 100 |
| The rest of the lanes' kernel time | 85 |
| The lanes' own code, in which no function has 2 | 39 |
| Ranks, their watchdogs and the control threads | About 23 |
| Idle | About 25 |

The passes over the bytes are the roofline. The rest is spread thin, and nearly all of it is misses of the cache.

## What was tried

Variants took turns step by step in one job, on [the two machines](huge-pages.md#the-problem) and with the patch of that entry. A figure is
the time over that of the code before, from one run.

| Variant | Zen 5, 32×16 on 16 cores | Zen 3, 64×16 |
|---|---|---|
| Serve two peers at a time, not four | 0.91, 0.99 | 0.93, 0.97, 0.98 |
| Sixteen | 1.10 | |
| Read up to 32 trains before sending, not 8 | 0.97 | 0.97, 1.00, 1.01 |
| Two peers and those reads | 0.97, 0.94 | 0.99, 0.96, 0.97 |
| Then yield before sleeping, on any core | A further 0.99 to 1.09 | |
| Or bind each lane to a core, and sleep at once | A further 1.04 | |
| Or do both | 0.80 to 0.86 in all | |
| **Only go to a home core, and yield five times** | 0.86 | 1.04, 1.04, 1.06 |
| No injected delay, to see its cost | 0.95 | |

Within 4% either way on Zen 5: prefetching each page's first lines, huge pages for private memory, passes of half or twice the size, half or twice the
window, one to four lanes, and a watchdog that does not look into `/proc`.

With two peers and longer reads, the bold variant also gave 0.91 beside two busy processes, 0.95 on ordinary memory and 0.91 at 11×16.

## Choice

**None is in the product.** The bold variant was built (`31e2b53`, `1c498a7`) and taken out again. With it, 64×16 on a quiet Zen 3 took 583 ms (567–598) where `af10882`
took 506 (491–526), in five rounds. Other work lay between the two, so its own share of that loss is not known. What follows is why it had been chosen.

The bold variant, as the better overall: **it gains 14% on one machine, and loses up to 6% on the other.** Timed again as built, on Zen 3, the one round that the host did not disturb gave:

| p50, ms | Before | After |
|---|--:|--:|
| 64×16 | 546 | 555 |
| 32×8 | 43.7 | 41.8 |
| Brinewave at 32×8, which computes beside its plans | 222 | 213 |
| 4×8, which has no shared cores | 0.556 | 0.579 |

In the two disturbed rounds it was 4 to 8% faster at 64×16, but the disturbance was fading in its favour.

**Short steps lost.** At 8×4 on 8 cores beside one busy process, a step took 5.9 ms where it had taken 3.6. So a lane now yields only while it has 4 MiB to send,
and that step takes 3.3 either way. In that form, 32×16 on Zen 5 took 175, 148, 157 and 154 ms against 164, 161, 160 and 168, in separate runs beside other work.
That is 5%, and within their noise. **The 14% were not shown again**, and Zen 3 was not timed with it.

- It only concerns many nodes on one machine. A real node has a core for each lane.
- Two peers at a time gain 3% on both. They were left out, since too little in flight has cost a third between machines.
- Yielding alone gains nothing, nor does a home core. Only both together gain, probably because a lane then neither moves nor needs an interrupt to wake.
