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

**Still open.** `choked_verdict_24` splits on seed 3044. The job's own heartbeats and votes fill that port before any engine can see the queue.
A protocol that began more slowly might avoid it, so it is not proved forced. `sim.choked_verdict_24.split` shows it.

**Cost.** A few more datagrams during a verdict.

**Tests.** `sim.lossy_confirmation.last_echo_is_repeated`, `sim.lossy_confirmation_20.agrees` and `sim.choked_verdict_24.nobody_settles_alone`.
