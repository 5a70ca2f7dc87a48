# At 40% loss, survivors split a step in one schedule of a thousand

**Found by** the simulator, when a draft of [the engines' link tests](short-pauses-hide-dead-link.md) shifted `lossiest_verdict`.

**How it showed.** Of three nodes, with 140 ms of delay and 200 open sums, one crashes. A sum then succeeds on one survivor and fails on the other (P6).
That happened in 3 of the 3,000 seeds from 10,000 on, both before the draft and with it. The 800 seeds of `sim.lossiest_verdict.late_error` have none, so about every second shift of them will fail that test.

**Cause.** Not traced.

**Open.** `simulate lossiest_verdict --seed 10024` shows it.
