# A queue that nobody sees makes a slow node look cut off

**Open.**

**Found by** the simulator (`unseen_queue` 206200158, `slow_port_pause` 202500136 and 788).

**How it shows**. A port slows to under 1 Mbit/s with seconds of data on their way, just as a fault strikes. The error
names the wrong node, or a pause or cut of 2 s ends the job. Each happens in about 1 of 100 schedules of the suites that
aim at it, and in 1 of some thousands of the others. A node that is taken for cut off may also differ on the steps in flight.

**Cause**. The slow node's heartbeats wait behind its data. If that data is for a node that has failed, nothing arrives
anywhere, and the others see exactly what they would see of a cut. No rule can tell the two apart by the deadline.
After a harmless fault the data does arrive, but the silence and the time to believe a new queue add up.

**Tried**. `new-queue-taken-for-solitude.md` removed one form, and a node now uses the others' word of its way out
(`long-path-ends-healthy-job.md`). Why the queue is believed too late in `slow_port_pause` 788 and 202500136 was not
traced. Nor was `hidden_queue_pause` 613, in which no call ends for 40 s at 300 to 700 kbit/s.

**Test**. `sim.hidden_queue_cut.wrong_node` and `sim.hidden_queue_pause.job_ends` expect these failures.
