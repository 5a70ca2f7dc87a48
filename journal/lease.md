# A lease, and a verdict that waits

## The problem

The detector had gained a rule for each failing seed, and the simulator's judge an excuse. Without the
excuses, 1 schedule in 1,300 with overlapping faults broke a promise. On real processes 4 of 5 jobs died
behind one slow port, and 3 of 6 when one node was muted and another then cut off. The verdict settled for
a fixed 0.6 s, so a queue of 1 s split it. A prototype of the lease had 0 late errors and 0 false alarms in
276,000 schedules, against 62 and 403.

## What changed from the prototype

Counts are of simulated schedules, and each row is the effect of that change alone.

| Prototype or draft | What it showed | Now |
|---|---|---|
| A sign of life is told only while fresh, with an age for each rank | Its judge had to tolerate 0.5 s | The sign is the last time at which all parts ran together, and only the oldest of a node's ranks travels. The judge of P4 allows only for what is on the wire. |
| Each node counts its own queue | It covers only a slow way in. A first draft that spread each node's own figure had 46 violations in 450, most of them healthy jobs behind a slow way out: each of 15 receivers saw a burst and then nothing for seconds. | The stretch of late arrivals is the job's. One of 150 healthy jobs still died, since its echo passed two queues. With that, none of 400. |
| The early alarm compares a proof with the echo | About 20 false alarms in 2,000 of `staggered`: with two nodes the echo comes back first | It counts only time in which the echo advanced. |
| A dead link's wait leaves out outages | Two cuts of under 2 s added up across a pause, once in 25,000 of `overlaps` | An outage starts the count again. |
| The engine counts time by itself | Slurm stops the ranks, but not an engine that is nobody's child | The job's clock runs only while some rank does. Making the engine a child would confuse programs that wait for theirs. |

## The verdict

| Option | Why not |
|---|---|
| Settle for longer, by the measured queue | A queue under 0.8 s is not measured, and every crash would pay for the longest. |
| Agree on who is left out | A node that returns from a cut would spread its stale view, and exclude healthy ones. |
| **Agree on who is waited for, by union, and finish when all have held one state** | Chosen. A crash costs 0.33 s, not 0.63. If a member dies meanwhile, the error comes at 4.6 s. |

Flooding all steps every 30 ms filled a slow link by itself: 13 of 150 verdicts split. Sending each step
once, and again only after an echo shows a loss, cut the datagrams of `slow_verdict` sixfold.

Freezing all proofs at the halt kept a victim's return from putting off the deadline, which had cost a muted
node 8 s. But a slow node's proofs are a queue too old at that moment, and it gave up early. Only the victim's
proof is frozen now.

## Queues that nobody sees

A queue shows only in late datagrams that somebody reads. With seconds of data on the way out of one node,
2 of 2,000 schedules of `unseen_queue` break a promise.

- If that data is for a node that has just died, nothing arrives anywhere, and the sender's heartbeats wait
  behind it. The others cannot tell that from a cut, and may blame the wrong node. That is forced.
- After the halt only control sockets are read. If the queue then grows by over 4.6 s, the verdict splits. That
  is not forced: halted lanes and ranks could go on measuring. It is not built.

`slow_port_faults` bounds the way out to 2 s a step.

## What 1.2 million schedules found

Twelve seeds broke P4, one of them in a later run. `tests/sim/CMakeLists.txt` replays them.

| Cause | What it showed | Now |
|---|---|---|
| A break of under 0.5 s is no outage, so a sign of life could be dated within one | Errors after 5.06 and 7.63 s, when a cut began during a short pause | Such a date goes back to the start of the break. A lower limit for outages would end jobs on crowded machines. |
| The clock of a node that had been paused was behind, so a late heartbeat looked new | Errors after 5.13, 5.16 and 6.19 s | A reading is moved on by the time that any node has counted since it was taken. |
| Only its own engine knew which rank was paused | Six errors named the node, when a pause of 2.7 s and a queue added up, or the engine's alarm came late | Heartbeats spread the pause. |
| An engine that woke from a pause blamed its oldest proof | One error named a node that had been paused for only 2 s | It blames itself. A draft did so whenever its echo was 3 s old, and was wrong in 2 of 28,000, where all the others had failed. |

Two limits remain. A break of under 0.2 s looks like the gap between two beats, so a cut that lifts only within
such a break renews the lease. And stragglers from several nodes, whose successors a cut has dropped, come late
and in order, so they count as a queue. In the error after 5.13 s they added 0.9 s.

`simulate overlaps --seed 80028392` still fails, with an error after 5.71 s. A link dies one way, and 2.2 s later
its far end sends one acknowledgment, apparently for a straggler from before the cut. The transport then starts
its wait for an answer again. That is not forced: the wait could count from when the answered datagram left.

## Wrong guesses

- That faster heartbeats near the limit would renew the lease in time. With and without, none of 10,000 schedules
  of `staggered` failed, so they are gone.
- That two pauses of 2 s could always be outlived. If the second begins just as the first ends, they are one
  gap of 4 s, a proof may be 0.3 s old before it, and renewing takes 0.2 s. The old detector forgave that, and was
  late elsewhere for it. `staggered` now demands success only of faults that overlap, and with two nodes by 0.3 s.
- That adding a heartbeat's delay to the clock would let two nodes with different wall clocks drive each other
  forward. No reading is moved on by more than the wall clock has run, so no loop gains time.
- That a heartbeat's lateness is the network's. It may have waited in a paused engine's socket, and that made a
  queue of 1.5 s out of nothing.

An idle engine uses 0.6% of a core and an idle rank 0.1%, on 8 nodes and on 64.
