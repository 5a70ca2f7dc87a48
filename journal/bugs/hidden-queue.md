# A queue that nobody sees makes a slow node look cut off

**Open.** The split of a step that runs beside the data is fixed. The rest stands.

**Found by** the simulator (`slow_port_faults` on its real network, and `slow_port_pause`).

**How it shows**. A port slows to under 1 Mbit/s with seconds of data on their way, just as a fault strikes.

| Promise | What happens | In the suite that aims at it |
|---|---|---|
| P6 | The slow node, which no fault touched, succeeds in a step that fails on another such node | 1 of 3,000 of `hidden_decision` |
| P4 | The error names the wrong node | 7 of 1,000 of `hidden_queue_cut` |
| P7 | A pause of 2 s ends the job | 5 of 2,000 of `hidden_queue_pause` |

The split needs other traffic beside or just after the step, since a step's own blocks have left before it is decided.
The step has happened everywhere (P5), and its blocks are right (P1).

**Cause**. The slow node's votes and heartbeats wait behind its data. If that data is for a node that has failed,
nothing arrives anywhere, and the others see exactly what they would see of a cut.

**No protocol keeps both P4 and P6.** Let the ports of A and B both slow down with data for C, which is lost. For longer
than any deadline, neither gets anything that the other sends. Each sees what it would see if the other had crashed, so
by P4 it must end its call without another message. Take a run in which a step of A and B succeeds, and let the queues
begin just before its last message. The sender cannot tell, and succeeds. By P6 so must the receiver, without that
message. Repeat that for each earlier message: both succeed with no message at all, even where the other never entered,
which breaks P5. This is the two generals' problem, and more rounds only move the moment. Likewise a node that hears
nobody cannot know whether it is cut off itself, so no rule always names the right one.

That proof needs both ways hidden. With only one slow way out, the slow node hears the others' verdict, and can follow
it if it has not yet shown its own decision.

**Fixed in part**. A node that votes with over 8 KiB of other data on its way out says so in its vote. Every leader then
holds the decision until a further vote confirms that all have it. Any verdict may commit a held decision. But an engine
whose floods nobody echoes takes the steps that it hears from the others as they have them, so those in doubt now also
go to nodes that seem dead.

| Splits | Before | A further vote beside data | In every step |
|---|---|---|---|
| 1,000 of `hidden_vote` | 20 | 0 | 0 |
| 1,000 of `hidden_vote_of_many` | 61 | 0 | 0 |
| 3,000 of `hidden_decision` | not run | 1 | 0 |

In `hidden_decision` the victim's vote reaches only the slow node, which then begins a put to the victim. Only a further
vote in every step prevents that. It was built and dropped: it doubles the messages and the trips of every barrier,
broke the bound on a step's messages in 18 of 24 schedules of `tree`, and leaves the case of two slow ports. To have it,
let `Leader::has_data_beside` return true past its first test.

A draft sent all steps in doubt to nodes that seem dead from the first flood on. That filled a slow port, and split 1 of
1,000 verdicts of `slow_silence`. More than four now go only once the members agree.

**Cost**. A step that overlaps another's blocks or one-sided traffic on any of its nodes takes one more vote. Each rank
changes a counter of its node twice in a step that sends blocks to other nodes.

**Tried**. `probes-fill-slow-port.md` removed the hidden queues that probes built, and
`new-queue-taken-for-solitude.md` and `early-alarm-overtakes-new-queue.md` most of the jobs that a harmless pause ended.
In the rest (such as 649, 880 and 1141) the lease itself runs out: each side sees one queue, and its word of that waits in the
other. Adding the unproven queue to the lease might save them, but would break P4 after a burst of strays. It was not
tried.

**Test**. `sim.hidden_vote_of_many.slow_node_follows_the_verdict`, `sim.hidden_vote.agrees` and
`sim.hidden_vote_of_many.agrees` allow no split. `sim.hidden_decision.split`, `sim.hidden_queue_cut.wrong_node`, `sim.queued_vote_lost_node.wrong_node` and
`sim.hidden_queue_pause.job_ends*` expect the failures that are left.
