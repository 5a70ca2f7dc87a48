# Under heavy loss the verdict ended before all decisions had got through

**Found by** an independent tester (a model), part: a record of calls, checked against the promises. The simulator's
`lossy_verdict`, written for it, found the last two causes.

**How it showed.** Two nodes reduced 1 KiB in 100 teams, with 40 or 100 ms of delay and 40% loss, and a third fell silent. In 6 of
16 jobs, some steps succeeded on one survivor and failed on the other (P6).

**Cause and fix.** Past its deadline an engine waits only while it sees progress, and loss looked like the end of that.

| Cause | Fix |
|---|---|
| Eight unanswered floods fill only part of a round trip, and then there is one a beat. A few losses left a gap like that of a dead member. | Once either end has missed a flood, 40 may be unanswered. |
| A decision got one try in a round trip, in up to four fragments. | Each flood then repeats four datagrams of steps, and receipts leave the repeats to those that are missing. |
| Loss can put the alarm off until the lease runs out, 0.2 s before the deadline. | An engine that was itself heard waits 0.35 s for its first echo. |
| A member whose first answer took over 0.35 s was ignored as a latecomer. | It is allowed the round trip as well. |

The first two fixes are off behind a long queue, and once a flood has taken 0.35 s, where more datagrams could add to a queue. They have since been
[paced](repairs-overflow-shallow-port.md).

| Splits | Before | After |
|---|---|---|
| `lossy_verdict` | 53 of 3,000 | 0 of 24,000 |
| The tester's jobs | 6 of 16 | 0 of 24 |

Random loss can still take every datagram of a wait, and no protocol with a deadline can tell that from a cut.

**Cost.** After a fault and a lost flood, an engine may send each contact about 5 kB more in each flood, or 0.5 MB/s near the
deadline. An error after an alarm by the lease may come 0.2 s later. Alarms have a new item, the receipt.

**Test.** `sim.lossy_verdict.decisions_get_through`, `sim.lossy_verdict.first_echo_is_awaited`,
`sim.lossy_verdict.first_answer_is_no_latecomer` and `sim.lossy_verdict.agrees`.
