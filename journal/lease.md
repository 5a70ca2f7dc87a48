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

A queue shows only in late datagrams that somebody reads. `unseen_queue` lets a port slow down a hundredfold
with seconds of data on the way out of one node. `slow_port_faults` bounds that to 2 s a step.

| Case | Found | Now |
|---|---|---|
| After the halt only control sockets were read, so a vote behind over 4.6 s of data split the verdict | 7 of 16,000 schedules of `queued_vote`, each with one crash | Halted lanes and ranks go on measuring: 0 of 16,000 |
| A node that was cut off blamed the slow node, whose proof ran out first | 5 of 6,000 | One that has heard nobody for 2 s says so |
| A queue's delay ran down as soon as a fault hid it, so ages grew twice as fast as time | 4 of 1,500 jobs of `slow_port_pause` ended, with one fault of 2 s | A long queue counts in full for 2.5 s: 2 of 1,500. Holding it until the proof moves would put off every error behind a passing queue. |
| A queue that begins during a fault needs 0.8 s to be believed | 8 of 5,000 of those | The early alarm waits 0.4 s more while datagrams come late: 2 of 5,000. In one of these two nothing arrives. In the other the slow node hears only late datagrams, and its word of that is slow too. |
| Every node's echo was allowed two queues | A muted node's own error came a queue too late, in 3 of some 50,000 | The second counts only as far as its heartbeats come late |
| The data is for a node that is cut off, dead or without its engine | About 1 error in 4,000 names the slow node, or one that hears only it | Forced: see below |

The simulator had applied each cut before the slow port. A node that was cut off went on hearing what had been queued,
while the judge took it for deaf. Cuts of other nodes now lie behind the port.

## What 1.2 million schedules found

Twelve seeds broke P4, one of them in a later run. `tests/sim/CMakeLists.txt` replays them.

| Cause | What it showed | Now |
|---|---|---|
| A break of under 0.5 s is no outage, so a sign of life could be dated within one | Errors after 5.06 and 7.63 s, when a cut began during a short pause | Such a date goes back to the start of the break. A lower limit for outages would end jobs on crowded machines. |
| The clock of a node that had been paused was behind, so a late heartbeat looked new | Errors after 5.13, 5.16 and 6.19 s | A reading is moved on by the time that any node has counted since it was taken. |
| Only its own engine knew which rank was paused | Six errors named the node, when a pause of 2.7 s and a queue added up, or the engine's alarm came late | Heartbeats spread the pause. |
| An engine that woke from a pause blamed its oldest proof | One error named a node that had been paused for only 2 s | It blames itself. A draft did so whenever its echo was 3 s old, and was wrong in 2 of 28,000, where all the others had failed. |

## What the next 1.2 million, and an independent check, found

Each has a directed test. The effect is that of the change alone.

| Cause | What it showed | Now |
|---|---|---|
| An acknowledgment of a straggler restarted the wait on a dead link | An error after 5.71 s | Silence counts from when the answered datagram left. A resent piece does not count, since any copy may have come. |
| Up to 1.25 s in which the probe budget refused a connection counted as silence | A link that was dead for 1.9 s ended the job | Only time in which it asked counts |
| A rank in no step read eight probes and slept, fell behind, and so made the job overloaded | Real errors after 7.1 to 7.3 s, in 3 of 4 runs of one seed. The checker had been suspected, and was right. | It reads to the end: 3.7 to 3.8 s |
| The clock stood still while a node's only rank was paused and the node was cut off | Errors after 5.02 to 5.08 s | Up to 2 s of that count against the lease until a heartbeat brings the clock: 4.6 s |
| A sign of life needed a heartbeat in, a rank's beat and a heartbeat out, each 0.1 s apart | 8 of 22 real jobs ended by harmless faults up to 0.24 s apart | An unheard node beats every 10 ms and is answered at once: 0 of 12 real jobs with 0.1 s, and 0 of 20,000 schedules with 50 ms and two round trips |
| After SIGCONT, `ppoll` sleeps for all that was left at the SIGSTOP | Ranks showed themselves up to 0.1 s after waking, and lanes 0.3 s | Sleeps of over 20 ms use `poll` |
| An alarm at 4.4 s left three tries for a step in doubt | One split verdict in 45,000 of `in_turn`, at 10% loss | Up to four steps go with every flood, and the last floods are 10 ms apart |
| Strays whose successors were dropped came in order, and passed for a queue | An error after 5.05 s | Each stray that shows as one discredits the next datagram, and a queue of under 0.5 s does not outlast its evidence |
| An engine without a running rank ignored the time that a node with an older clock counted | An error after 5.74 s | It adds that time |
| A node that woke counted its own pause as time alone, and as its peer's silence when leaving | 8 of 14,500 schedules of `staggered`, with its old demand | Neither counts: 0 of 36,000 |

Urgent heartbeats go to one contact at a time, and stop in a suspension or a queue. Sending them to all would multiply the
heartbeats of an overloaded job by ten. Ranks beat faster only on the unheard node, for the same reason.

## Limits that the design does not list

| Limit | Why it is forced |
|---|---|
| Being heard takes time | The definition lets an instant count. A node must learn that it hears another, see its ranks run, and tell somebody, and P4 forbids assuming any of them. No datagram crosses a window that is shorter than its trip, and under loss no window is certain. Only the size is a choice: 10 ms a beat, where the judges allow 50 ms and two round trips, or 100 ms in real runs. |
| A single link needs 250 ms | Only a full-size probe shows that it lives. Twenty a second from every waiting socket have filled slow links before, and P7 holds however slow they are. So they begin after 2 s. |
| A break of under 0.2 s is not seen | A thread that waits for a core looks the same. So a cut that lifts only within such a break can renew the lease. No schedule has shown it. |
| An overload puts off the error for a dead link, now by a bounded time | A full socket or queue drops probes just as a dead link does, and no node knows which queues a path shares. So it is something else that is wrong. The dead link stalls the steps that need it, which ends their share of the load. |
| Data for a node that has just failed fills a slow way out | Nothing arrives anywhere that can tell, and the sender's heartbeats wait behind it. Each other node sees exactly what it would see if the sender were cut off. |
| An observer whose rank was paused for over 2 s while its node was cut off gets its error later | It looks like a suspension and then a harmless cut. The design does not count that time, and the history checker would. |

A node that lost all its contacts at once used to be cut off, though others lived. It now greets strangers:
see `bugs/lost-contacts-split-survivors.md`.

## Wrong guesses

- That faster heartbeats were of no use, since `staggered` passed without them. No suite had faults in quick
  succession then.
- That two pauses of 2 s in turn cannot always be outlived, since renewing took 0.2 s. It now takes a few round trips.
- That a judge could count all the time in which an engine hears nobody. It may learn afterwards that no rank ran.
- That adding a heartbeat's delay to the clock would let two nodes with different wall clocks drive each other
  forward. No reading is moved on by more than the wall clock has run, so no loop gains time.
- That a heartbeat's lateness is the network's. It may have waited in a paused engine's socket, and that made a
  queue of 1.5 s out of nothing.

An idle engine uses 0.5 to 0.7% of a core and an idle rank 0.1%, on 8 nodes and on 64.
