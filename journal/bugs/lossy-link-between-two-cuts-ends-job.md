# Two short cuts of a lossy link counted as one

**Found by** the simulator (`fabric_cuts` 1367).

**How it showed.** A link that lost a tenth of its datagrams was cut twice, with 0.65 s between, and the job ended (P7).

**Cause.** Only two full probes fell between the cuts, and both were lost or unanswered.

**Fix.** While a link between contacts loses all heartbeats, and for 0.7 s after, its full probes go every 50 ms. Of 600 schedules that aim at this, 20 had ended, and now none of 1,500 does.
A link between nodes that send each other no heartbeats gains nothing, and keeps the limit that [the guarantees](../../docs/guarantees.md#silence) state.

**On the way.** Among so many probes, chance soon lost four in a row, which passes for an overload. That made 8 of 1,500 errors of `lossy_dead_link` late. These probes are no longer counted for it.

**Cost.** Five times as many probes on such a link.

**Test.** `sim.lossy_respites.1`. `sim.unwatched_respites.job_ends` expects what is left: 6 of 60 jobs end at 20% loss.
