# Who gets the core

Times are p50 in ms at 8 KiB a pair, unless stated. *Steady* is a slower machine of 32 cores that ran nothing else, and *noisy*
the usual one. Options took turns, and each list is one run of each round.

## The problem

After [blocks became puts](blocks-are-puts.md), three cases on one machine missed their aims: 64×16 had 0.76 of the sketch's speed, and
16×16 and 4×8 with 1 MiB had 0.88 and 0.75 of b249408's.

## Where the time goes

We sampled all cores, and drew what each did in every half millisecond.

| Case | Finding |
|---|---|
| 64×16 | Trains are full: 94% of them have seven blocks. Of a step of 302 ms each core spends 157 in the lanes' kernel calls, 44 in CRC32C, 14 in copies and 35 in the protocol, where no function has more than 3. About 25 are idle, most of them in the last tenth of the step. The copies and checksums cost what the sketch's do. |
| 16×16 | The last rank enters 8.5 ms after the first, since it waits for a busy lane's time slice. Then the lanes end between 17 and 28 ms. |
| 4×8, 1 MiB | The kernel has 19 ms of each core, a quarter of it in yields, CRC32C 4.5 and copies 4. Half of the ranks are done a fifth before the rest. |

The last two tails have one cause. **Some virtual cores are 2.4 times slower at memory than others**, for many steps on end, which the
loop's own filling and checking shows too. A lane or rank on such a core sets the step. With 1 MiB, b249408 [lent](lending.md) its blocks to a faster
one, so it leads by up to a third on the noisy machine and by a tenth on the steady one. At 16×16 lending gained it nothing. There it spends less
on each block, as the sketch does, and its engine votes for its ranks.

## Options

| Option | Case | Without | With |
|---|---|---|---|
| **`SCHED_BATCH` for lanes that outnumber the cores** | 64×16, steady | 565, 591, 647 | 538, 525, 656 |
| That, and a time slice of 20 ms | The same | 552, 536, 510 | 533, 512, 492 |
| The long slice alone | The same | 565, 591, 647 | 546, 582, 885 |
| **A spinning lane yields after each pass, for 1.5 ms after an order, if ranks share cores** | 16×16, noisy | 27.9, 28.6, 26.2, 29.7, 23.1 | 26.2, 26.0, 28.4, 26.7, 24.8 |
| It always yields | The same | The same | 24.7, 26.1, 26.0, 25.4, 26.7 |
| The same | 16×16, steady | 38.7, 40.0, 37.0 | 40.4, 39.7, 36.4 |
| **1 MiB in flight from a node's ranks, not 4** | 4×8, 1 MiB, steady | 59.8, 80.1, 72.0 | 54.1, 86.2, 65.4 |
| Huge pages for the buffers, by `MADV_COLLAPSE` | 16×16, steady | 39.5, 46.6, 37.9 | 39.8, 40.2, 36.6 |
| The same | 4×8, 1 MiB, steady | 61.4, 59.1, 53.4 | 59.0, 60.4, 53.5 |
| The fifteenth peer is divided between the two lanes | 16×16, steady | 39.8, 40.2, 36.6 | 38.7, 40.0, 37.0 |
| Both of those | 64×16, steady | 556, 545, 527 | 552, 536, 510 |
| Lanes drive | 4×8, 1 MiB, steady | 59.0, 60.4, 53.5 | 63.5, 60.8, 52.8 |
| Passes of 60 KiB, shorter turns, or fewer receive buffers | All three | | Within the noise |
| No injected delay | 64×16, steady | 552, 536, 510 | 547, 529, 492 |

The host disturbed the second and third round of the rows that begin with 565 and 59.8. Commit `31aeaf7` has every option behind a switch.

## Choice

The three in bold. Together, on the noisy machine: 16×16 went from 23.0, 21.7, 20.5 to 19.9, 20.3, 19.8, and 4×8 with 1 MiB from
30.1, 30.2, 26.5 to 27.7, 27.8, 25.1. Brinewave did not change at 4×8 or 16×16. With a rank that is 20 ms late, the mean step at 16×16
went from 34.9, 33.5 to 35.5, 36.2, which is why a lane does not always yield. On 32 machines the scheduling policy made no difference.

- The long slice needs a raw system call, for a gain that these runs cannot show.
- Huge pages gain 2% at most, and `MADV_COLLAPSE` took up to 1.1 s for 2 GiB.
- Lending was not built. At 16×16 little is unannounced by the time that a lane is idle. At 4×8 ranks drive, so a rank would have to take over
  a neighbour's blocks piece by piece, and no reply could clock them. Handing large blocks to lanes would double the time of ordinary memory.

The noisy machine does not show the gain of `SCHED_BATCH`: 64×16 took 299, 315, 304 without all three, and 308, 319, 295 with them.

## Wrong guesses

- **That short trains explained the gap to the sketch.** A count said 199,000 sends where 147,000 would do. It had divided by too few steps, and
  11,000 were the datagrams that the default profile delays.
- **That misses of the TLB were much of the protocol's time.** With all buffers on huge pages it stayed at 35 ms.
- **That the protocol's own code could be halved.** Its hottest instructions are plain stores just behind a block's copy, which wait for that
  to drain. So part of the 35 ms is the copy's.
