# Behind a port that overflows, the verdict clocks itself

**The problem.** Behind ports of a few hundred kbit/s that queue a few kB, survivors failed different steps.
[Traces](agreed-verdict.md#what-the-remaining-splits-were) showed that the engines had offered megabytes to ports that carry 25 kB a second,
and that four changes of its constants did not help. The same sending must be quick at 40% of random loss, where it has about one second for 200 steps.

**The decision.** The sending is apart from the agreement, and has receipts for every step. It is as quick as before until some engine sees a port overflow.
From then on the verdict is *choked* on all engines.

| Part | Rule |
|---|---|
| Pace | A flood has a summary for each contact and about two datagrams of steps. The next one waits for as long as the last stood in a queue, which its receivers measure and report. So the port has drained, and nobody needs to know its rate. Only an arrival shortens the period. |
| Back-off | A port with room for one datagram shows no queue. So the period also grows, up to 0.25 s, while members answer each other but learn nothing. |
| Decisions | A contact is told in 19 bytes that a step was decided, and who holds the decision. A node that needs it requests it from one contact, and from one more whenever none has come for 12 periods. A contact that lacks it requests it in turn, which finds a way around dead links. |
| Holding | An engine holds its state only once it has the decisions of its own steps. So the verdict cannot stand, and no holder leaves, while a member that answers is still getting them. |
| Waits | They grow with the longest period of any engine. Nobody is refused as a latecomer. |
| Heartbeats | One goes with each flood. Even before a fault, their order now changes with each beat. |

## What the ports can carry

A heartbeat takes 268 bytes on the wire. Ten a second to each of six contacts are 129 kbit/s, and a summary to each every 30 ms is 300 kbit/s more. Sixty decisions are
73 kB, which is 2.9 s at 200 kbit/s and 9 s at 64. Sent to six contacts they took six times that, before any repeat.

## The proof of agreement still holds

A state was always a set of steps, each marked as decided or not. The [proof](agreed-verdict.md#the-proof) uses the decisions themselves only in rule 3: an agreed node publishes
those of its own steps. A node that lacks one is now no witness, and does not say "agreed" even if a majority has signed its state.
The decision to leave always travels whole, since nobody may sign it unawares.

If the only holder dies after its mark has spread, no survivor gets the decision, and all fail that step. Those that needed it say "not agreed".
So decisions still go to all unless the verdict is choked, and also if it has at most four steps.

## Results

In the simulator, 3 to 8 nodes have ports that queue 4 to 12 kB. Two reduce 1 KiB in 16 or 60 teams, and one crashes. The times are the median of the late errors, and the latest.

| Ports | Splits before | Errors before | Splits now | Errors now |
|---|--:|--:|--:|--:|
| 1 Mbit/s | 0 of 200 | 5.7 and 16 s | 0 of 1,000 | 5.2 and 6.7 s |
| 400 kbit/s | 6 of 2,000 | 12 and 34 s | 0 of 3,000 | 5.3 and 7.0 s |
| 200 kbit/s | 68 of 200, and 30 hangs | 28 and 43 s | 0 of 3,000 | 5.6 and 9.3 s |
| 100 kbit/s | 92 of 200 | 6.6 and 29 s | 0 of 3,000 | 7.0 and 12 s |
| 64 kbit/s | 59 of 200 | 7.3 and 17 s | 0 of 3,000 | 8.4 and 13 s |
| 0.2 to 6.4 Mbit/s, 1.5 to 3 kB | 81 of 300 | 9.4 and 38 s | 0 of 1,000 | 5.7 and 12 s |

Real jobs ran as in `network.ChokedPorts`, on a busy machine: 8 nodes, 60 teams, 40 ms of delay, and `tbf` with a limit of 4 kB each way.

| Ports | Before: splits, and errors after | Now |
|---|---|---|
| 1 Mbit/s | 0 of 6, 8.8 to 9.7 s | 0 of 6, 5.0 to 5.3 s |
| 200 kbit/s | 6 of 6, 13 to 23 s | 0 of 12, 6.1 to 12 s |
| 64 kbit/s | 6 of 6, 14 to 51 s | 0 of 6, 11 to 34 s |
| No limit, 100 ms, 40% loss | 0 of 6, 5.1 to 6.3 s | 0 of 6, 4.5 to 4.7 s |

Of 2,000 errors in `lossy_verdict`, 8 were late and now 1 is. In 23 other suites with faults, on the same seeds, the splits are as many as before, and the late errors differ by at most two.

## What each part gains

Each was left out in turn, in 500 schedules at each rate. A hang is a job with no error after 40 s. The switches are in the commit "Add switches that leave out each part of a choked verdict".
They were measured with an earlier rule for noticing an overflow.

| | 200 kbit/s | 64 kbit/s |
|---|---|---|
| All parts | Errors after 5.7 s, and 9.4 s at worst | 8.4 and 13.3 s |
| Every decision goes to every contact | 7.7 and 17.7 s | 8.4 and 15.0 s |
| Small floods, but every 30 ms | 6.6 and 34 s, and 3 hangs | 11.9 and 41 s, 19 hangs and 1 split |
| Heartbeats in a fixed order | 5.7 and 9.1 s | 7 splits, and 46% of errors say "not agreed" |

The last row was a surprise. Where the heartbeats alone exceed a port, it dropped those for the same contacts in every beat. The nodes with the highest numbers then heard nobody, and rightly settled alone.
That looked like a bound that the definition of silence forces, and was only an unfair order.

**One mode for all networks lost.** With every verdict choked, 152 of 500 errors of `lossy_verdict` were late, by up to 5.5 s, against about none.

## Noticing an overflow

A verdict that is wrongly choked waits longer for a member that has died, which can break P4. One that is wrongly not choked can break P6.

| Rule | Outcome |
|---|---|
| Three gaps beside a queue of 25 ms, from any senders | Ports of 400 kbit/s with room for 1,500 bytes show no such queue: 106 of 200 split. |
| Also if two thirds of all datagrams are lost | A link with a small MTU loses as many: 82 of 300 errors of `narrow_link` were late. |
| That for small datagrams only, or if the verdict brings no news | 43 errors in 11,000 schedules of other faults were late. Jitter, late copies after a pause, and the wait for a dead member all passed for an overflow. |
| Three gaps from one sender, among small datagrams. Only time in which members catch up counts as a stall. | 32 of 1,000 split at 64 kbit/s. With three nodes, a full port drops only the large datagrams. |
| As built: gaps among all datagrams count, and one is enough once a queue of 0.1 s has stood for five arrivals | See above. |

A flood that put its steps first every other time split 2 of 300 jobs on the smallest ports. A lost decision went again two floods later, and so always behind the summaries. The order is now drawn.

## Two faults that a review found

An independent tester (a model) ran fresh seeds on the sending before and after.

| Fault | Cause | Fix |
|---|---|---|
| `lossy_verdict` split 2 of 9,000 schedules, and none of 7,500 before. | In the one that was traced, an engine whose floods had no echo yet sent its own first echo once, and then one a beat. Two were lost, and the other settled alone. | Near the deadline the first echo goes with eight floods. Both seeds pass, and none of 7,000 splits. |
| In 1 of 25,000 of `entangled_faults`, a node that had been paused had its error after 14.5 s. | Its full socket had dropped heartbeats, so a copy that was 3 s late seemed to be in order. Its verdict was choked, and took that for the length of the queue. | A datagram that seems to have been queued since before the engine woke shows no queue. The error comes within 5 s. |

The tests are `sim.lossy_verdict.first_echo_is_repeated` and `sim.entangled_faults.strays_after_a_pause_are_no_queue`.

## When a member dies during the verdict

An independent tester (a model) shut a node down on crowded cores under `--network hostile`. Errors came after 5.5 to 12 s, where 0.4.1 took at most 4.5.
The simulator could not show that, since its engines never waited for a core. In the new suite `late_engines` they do, and that also split steps.

The first guess was that lateness alone was to blame. But `dying_in_overflow`, where a real link of 3 to 100 Mbit/s overflows, was as far behind 0.4.1.
Each row adds one change, on the same 400 seeds of each suite. Engines here waited up to 150 ms at a time.

| Change | `late_engines`: splits, late errors, the latest | `dying_in_overflow`: late errors, the latest |
|---|---|---|
| 0.4.1 | 5, 28, 5.6 s | 3, 5.5 s |
| Before these changes | 64, 163, 21 s | 26 of 200, 32 s |
| A heartbeat or alarm says how long its sender held it, and the socket dates its arrival. Neither wait counts as a queue. | 7, 29, 7.1 s | 39, 32 s |
| Steps from a stranger that holds the same state are no news. Rare heartbeats had made engines greet strangers, and each new contact began the wait anew. | 6, 28, 5.6 s | 28, 7.3 s |
| The last four decisions are volunteered after 1 s. They had changed every state just before the deadline. | 4, 4, 5.6 s | 4, 7.3 s |
| A silent member gets ten of the present periods, and ten of the longest only up to 2 s. | 4, 4, 5.6 s | 0 |
| Near the deadline, an engine that is heard shows its ranks the decisions that it has. They had given up on it, and failed a decided step. | no split in 3,000 | |

In 40 other suites, on 400 fresh seeds each, every count of splits, late errors and wrong causes stayed the same.
Of 48 real jobs of the tester's script on one busy core, 14 had been late, by up to 9 s. Now none was, and the slowest error took 4.4 s.

About one error in 1,000 of either suite still comes just after 5 s. Its datagrams then take 0.3 to 0.5 s, which P4 adds and the judge does not.

## A holder that leaves too soon

A fresh seed, `long_confirmation` 6300000427, split a step on a path with 1 s of delay and 1% loss. One engine had every decision, so it had nothing to wait for. It settled before it could
learn that the other's decision had been lost. An engine now repeats such decisions as it settles, in up to four datagrams for each contact. Waiting for the receipt would put off every error on such a path.
That makes the split far rarer, but not impossible. The test is `sim.directed.decision_lost_until_parting`.

## What is left

**No bound on the rate is proved, and none is claimed to be forced.** A port that may drop everything until the deadline
[must split some step](agreed-verdict.md#a-hidden-queue-must-split-some-step), but a fair port of 64 kbit/s is far from that.

| Ports | Of 1,000 jobs, ended without a fault | Split |
|---|--:|--:|
| 48 kbit/s | 0 | 0 |
| 32 kbit/s | 3 | 0 |
| 24 kbit/s | 97 | 3 |
| 16 kbit/s | 397 | 10 |

The heartbeats to one contact take 21 kbit/s. At the last two rates they alone build a queue of 1.3 to 6 s each way, as the job starts and the fault strikes. That is a
[hidden queue](bugs/hidden-queue.md). In each of the eight splits that were traced, some node had no answer to any flood.

**These splits are neither removed nor proved forced.** They are no regression: with the same suites, 0.4.1 splits 32 of 200 jobs at 24 kbit/s, and 159 of 200 at 200 kbit/s.
Two causes were found. A node whose heartbeats come 0.5 s late takes itself for deaf and beats every 10 ms, which fills its own port before the queue is believed. It must beat so to be heard between two faults.
And a datagram of 1,500 bytes takes 0.5 s at 24 kbit/s, which is the longest lull that a queue may have. The guess was that rarer heartbeats would help. In 1,000 schedules each:

| Trial | 24 kbit/s: ended without a fault, split | 16 kbit/s |
|---|--:|--:|
| As built | 64, 1 | 369, 3 |
| Behind a queue of 0.6 s, a beat goes to one contact | 61, 2 | 365, 1 |
| The same in every second beat | 73, 36 | 360, 23 |
| No urgent beats while heartbeats take 0.2 s | 33, 1 | 289, 18 |
| That, with one contact a beat | 4, 6 | 188, 11 |
| A lull of 1 s, which triples the late errors of `strays_in_turn` | 44, 0 | 283, 4 |

The last was [kept later](bugs/avoidable-splits-under-loss.md), once strays could be told apart. The others only turn jobs that end at once into jobs that live long enough to split. A remedy would need heartbeats of far under 268 bytes, and would only move the limit.

**The error is still late** on these ports, since it waits for the decisions. If a member dies during a choked verdict, the others wait ten periods for it, which is up to 10 s while their ports stay full.

**The ranks' own votes overflow such ports too**, before any fault. At 200 kbit/s and less they can keep a link's full-size probes out, so that the error blames that link.
At 100 kbit/s, 16 open reductions can stand still for over 40 s. Both were so before. One such vote outlasted the 36 s for which an engine keeps a decision, and the step split.
That time now stops while some node misses a vote and the network is overloaded.

**A node that was paused** for 3.5 s is no member, and may differ from the others, as P6 allows. The simulator's judge also binds such a node if its pause ended 0.7 s before the first verdict,
which a slow verdict makes possible. With all kinds of fault drawn on these ports, 2 of 1,200 schedules were of that kind. The suites draw only crashes, as they did.
