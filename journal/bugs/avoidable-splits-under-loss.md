# Survivors failed different steps, where a better verdict could have agreed

**Found by** the simulator.

**How it showed.** With a second of delay and 5% loss, four of 12,000 schedules split a step (P6). So did a few in 1,000 behind ports of 24 kbit/s.

| Cause | Fix |
|---|---|
| A took B's unconfirmed decision and settled. Its two echoes were lost, so B dropped the decision. | The last summary goes five times to a contact that may lack an echo. |
| B's verdict stood before any echo had come, so it settled and dropped the decision, with time left. | It waits for the echo, unless the others have agreed without it. |
| With over four steps in doubt, a lost datagram of steps went again only after a round trip. | On a long path without a queue, each flood repeats one datagram of unconfirmed steps. |
| An engine behind a full port left all others out of its members, and settled alone while it heard them. | One that has seen a queue of over 1 s overflow takes all nodes for members, but the one that it blames. |

In the first 3,000 schedules of `lossy_confirmation_20`, splits fell from 15 to none, and late errors from 45 to 2. In those of `choked_verdict_24`, the one split is gone.

**The last cause** was in how a queue is noticed. Late datagrams formed one stretch only if they came at most 0.5 s apart, and they are counted only with each beat. At 24 kbit/s a vote of 1 KiB takes 0.48 s, and
at 93 kbit/s a block's datagram takes 0.77 s. So the stretch kept beginning anew, and no queue was believed. The node took itself for deaf, filled its port with urgent heartbeats, and settled alone.
A stretch now outlasts a gap of 1 s. An earlier trial of that was dropped since it tripled the errors that [strays](strays-pass-for-hearing.md) put off. Those are now told apart.

| Splits | Gap of 0.5 s | 0.7 s | 1 s |
|---|--:|--:|--:|
| 4,000 of `choked_verdict_24` | 3 | 0 | 0 |
| 300 of `hidden_verdict` | 28 | 18 | 1 |

**Still open.** A port that delivers less than a datagram a second still hides its queue. [Some such splits are forced](../agreed-verdict.md#a-hidden-queue-must-split-some-step).
The last of those went with [another fix](growing-queue-outruns-its-estimate.md). `sim.unseen_verdict.split` shows what is left. At 16 kbit/s, which the heartbeats to one contact exceed, 6 of 1,500 schedules split (`sim.choked_verdict_16.split`).
Neither is proved forced.

**A node that was paused** behind choked ports may differ, as P6 says. The judge had also bound it if its pause ended 0.7 s before the first verdict, which only a quick verdict can give.
The new suite `choked_return` aims at that: 14 of 1,000 schedules differ on the node that the fault touched, and none on another.

**Cost.** A few more datagrams during a verdict. Nodes that now see their queue wait for it: 78 of 300 errors of `hidden_vote_of_many` are late, where 56 were.

**Tests.** `sim.directed.echoes_lost_until_parting`, `sim.directed.verdict_stands_before_echo`, `sim.directed.first_of_many_decisions_lost`, `sim.lossy_confirmation_20.1`, `sim.choked_verdict_24.*`, `sim.hidden_verdict.agrees` and `sim.choked_return.agrees`.
