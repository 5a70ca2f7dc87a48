# Behind a slow port, an error may come seconds later than the queue explains

**Open.**

**Found by** the simulator (`slow_port_faults` 202200012, 203200305 and 204200737 on f7e08b6, which now pass).

**How it shows**. Behind a port of about 1 Mbit/s, an error comes 7 to 14 s after the fault, which is more than 5 s and
the longest queue: in about 1 of 150 schedules of `slow_silence`, and about 1 of 1,000 of `unseen_queue`.

A dead link is judged only after two round trips through the longest queue anywhere. In `links_in_overload` 742 that
queue grows to 17 s, and the alarm takes 40 s; 510 is late too (2 of 900). So is 1 of 3,000 of `long_path` (5238).
The full campaign reports such seeds.

**Cause**. One queue puts off the alarm, and the verdict then waits in a second, often of its own making. It used to
give up at its deadline, and survivors then failed different steps (`slow-network-splits-survivors.md`). So that fix
made late errors more frequent.

**Tried**. Engines send no decision back to whoever sent it, and no steps to a node that is out of touch. They send
decisions unasked only while heartbeats are slow or the deadline is near, which cut late errors from 56 to 8 in 1,200.
A node without a step in doubt could give its ranks their error and stay to pass news on. That is not built.

**Test**. `sim.slow_silence.agrees` expects such errors, and fails on any other violation.
