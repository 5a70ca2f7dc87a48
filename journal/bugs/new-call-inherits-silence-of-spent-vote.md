# A call just after a link came back ended the job

**Found by** CI, where `network.DroppedPlan` failed once.

**How it showed.** A link was dead for 6 s while no call needed it. It came back, all ranks passed a barrier, and `leave` failed with "has not answered full-size datagrams" (P7).

**Cause.** The link held a [vote that nobody missed](unacknowledged-vote-of-finished-step-ends-job.md), so its silence grew but was not judged.
The next call's vote made all 6 s count at once. The job ended if the engine looked before the first answer came.

**Fix.** A new need inherits at most a third of `--silence`, which leaves it the 2 s of P7. A vote that turns out to be missed still counts from its start.

**Tried and failed.** Inheriting nothing gave an error after 12.65 s in `sim.long_lossy_dead_link.late_error`, which allows under 12.

**Cost.** If such a link stays dead, the next call has its error up to 2 s later than before.

**Test.** `network.DroppedPlan` now also begins the call 0.4 s before the link is back, which fails without the fix.
