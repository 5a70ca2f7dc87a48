# Some errors that are known to be late are later than their stated bounds

**Open.** No step is split in any of them.

**Found by** the simulator. The bounds had been widened, and independent testers (models) objected.

| Schedule | Bound | The last error | Cause |
|---|---|---|---|
| `shallow_verdict` 163 and 238, at 1 Mbit/s | 7 s. The manual now says 7.6. | 7.57 and 7.04 s | The port's queue of 32 ms is too short to count as overflowing. In 163, all nodes go on repairing at full pace, and nine in ten large datagrams are dropped. |
| `choked_verdict_24` 508 | 15 s | 16.8 s | Since [a fix for P6](avoidable-splits-under-loss.md), sparse arrivals show a queue, and the verdict waits for it. |
| `dying_in_overflow` 170 | 5.2 s | 5.52 s | The alarm comes only with the lease, and the verdict must cross a queue of 0.5 s. The judge adds no queue of a shared link to the 5 s. |

**Tried.** Counting queues from 25 ms as overflowing, in place of 40, brought the slowest of 2,000 `shallow_verdict` from 7.5 to 6.6 s. But the slowest of 200 `policed_verdict` went from 10.9 to 13.1 s.
With 30 ms they took 7.02 and 13.1 s. Neither was kept.

**Seen on the way.** The judge stopped at the first late rank, so no bound held the later ones, and no check of receive areas, puts or causes followed. It now also gives the last error's time, and checks areas and puts first.
With `--errors-by` it goes on to the causes. That showed that 4 of 200 `choked_verdict_200` take a live link for dead, as the manual warns.

**Test.** `sim.shallow_verdict.takes_over_7_s`, `sim.choked_verdict_24.takes_over_15_s` and `sim.dying_in_overflow.takes_over_5200_ms` hold every rank to the bound, and expect just these failures.
