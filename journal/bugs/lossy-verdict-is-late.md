# On a lossy path the error is late if dozens of small reductions are open

**Open.** It is later by about a second at most in what was measured, where it was by many.

**Found by** an independent tester (a model), part: a record of calls, checked against the promises.

**How it shows.** A node falls silent while others reduce 1 KiB in 100 teams, and the error takes over 5 s (P4).

| Network | At first | Now |
|---|---|---|
| 130 ms, 20% loss | 6 to 11 s | 4.8 to 5.0 s |
| 100 ms, 40% loss | Up to 14 s, or a split | 4.2 to 6.4 s |
| `lossy_verdict`: 40 to 140 ms, 10 to 40% loss | 44% are late, by up to 5 s | 2.6% are, by up to 0.7 s, nine in ten of them at 40% |

**Cause.** The error waits for decisions that are still on their way, or survivors would differ. Loss puts off the alarm too. A
decision of 1 KiB travels in fragments, half of the time in four, and is lost with any of them.

**Tried.** The repeats and receipts of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md) gave the figures above.
Still more repeats were not tried: on a slow link they would cause the loss that they answer.

Since the repairs are [paced](../agreed-verdict.md#results), 0.6% of `lossy_verdict` are late, but a real job of 8 nodes took up to 7 s at 40% loss. [Later runs](../choked-verdict.md) took at most 6.3.

About 1 in 1,000 of `lossy_verdict` is late today, by under 0.1 s. That is less than the path's delay, which P4 adds and the judge does not.

**Test.** `sim.lossy_verdict.agrees` allows two errors that are under 0.2 s late, and no other violation.
`sim.lossiest_verdict.late_error` sets up the worst case, in which 14 of 80 errors are late, by up to 0.37 s.
