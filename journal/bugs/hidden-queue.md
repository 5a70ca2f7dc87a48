# A queue that nobody sees makes a slow node look cut off

**Open.** The splits behind one slow way out are fixed. The rest stands.

**Found by** the simulator (`slow_port_faults` on its real network, and `slow_port_pause`).

**How it shows**. A port slows to under 1 Mbit/s with seconds of data on their way, just as a fault strikes.

| Promise | What happens | In the suite that aims at it |
|---|---|---|
| P6 | The slow node, which no fault touched, succeeds in a step that fails on another such node | 6 of 60 of `unseen_verdict`, whose port lets in less than a datagram a second |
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

[agreed-verdict](../agreed-verdict.md#a-hidden-queue-must-split-some-step) has that argument in full. One side of such a split now says that its
verdict was not agreed.

That proof needs both ways hidden. With only one slow way out, the slow node hears the others' verdict, and can follow
it if it has not yet shown its own decision.

In `hidden_verdict` the way in is full too, with the victim's blocks, at about 100 kbit/s. They [mostly show the
queue now](avoidable-splits-under-loss.md). Where not, the slow node has its partner's vote, while its own waits behind data. Each then hears nobody, and settles alone: the
slow node commits the decision that it holds, and its partner has none.

**Fixed in part**. A leader deposits each decision with two other leaders, who log it, before it shows it. So the decision
is ahead of any data that follows, and one of the two outlives a single fault. A node that votes with over 8 KiB of other data on
its way out says so, and every leader then holds the decision until a further vote confirms that all have it. If the data set out only
after the vote, its leader holds the decision until it has the deposits' receipts, or the data has left. Any verdict may commit a held decision. But an engine
whose floods nobody echoes takes the steps that it hears from the others as they have them, so those in doubt also
go to nodes that seem dead.

| Splits | At first | A further vote beside data | And deposits |
|---|---|---|---|
| 1,000 of `hidden_vote` | 20 | 0 | 0 |
| 1,000 of `hidden_vote_of_many` | 61 | 0 | 0 |
| 12,000 of `hidden_decision` | not run | 3 | 0 |

In `hidden_decision` the victim's vote reaches only the slow node, which then begins a put to the victim. The first fix, a
further vote of all leaders if any had data beside its vote, could not see that coming. The same vote in every step was
built twice and dropped. It doubles the trips of every barrier, and makes a step need each link once more after its vote has
passed, which ends the jobs of `spent_vote`. Deposits need no trip and no link, unless there is data beside them.
A draft let receipts replace the further vote. But a keeper that has gone on to compute answers only with its next beat.

With deposits `slow_silence` had 18 late errors in 1,500, against 2, until engines stopped sending hundreds of decisions
into a queue that had drained (`late-errors-behind-slow-port.md`). They also brought to light
`two-nodes-follow-each-other.md`.

A draft sent all steps in doubt to nodes that seem dead from the first flood on. That filled a slow port, and split 1 of
1,000 verdicts of `slow_silence`. More than four now go only once the members agree.

**Cost**. In a team of three nodes or more, each node sends two more messages in every step. A step that overlaps another's
blocks or one-sided traffic on any of its nodes takes one more vote. If that traffic began only after the votes and lasts,
the step may take up to 0.1 s longer on that node. Each rank changes a counter of its node twice in a
step that sends blocks to other nodes.

**No regression.** A run on fresh seeds exceeded the campaign's allowances, which lie at about the mean. On the same seeds
the code that set them and the code just before the deposits gave 529 and 535 late or wrong errors in 3,000 of `hidden_vote`,
and both ended 14 jobs in 4,000 of `hidden_queue_pause`.

**Tried**. `probes-fill-slow-port.md` removed the hidden queues that probes built, and
`new-queue-taken-for-solitude.md` and `early-alarm-overtakes-new-queue.md` most of the jobs that a harmless pause ended.
In the rest (such as 649 and 658) the lease itself runs out: each side sees one queue, and its word of that waits in the
other. Adding the unproven queue to the lease might save them, but would break P4 after a burst of strays. It was not
tried.

**Test**. `sim.hidden_vote_of_many.slow_node_follows_the_verdict`, `sim.hidden_vote.agrees`,
`sim.hidden_vote_of_many.agrees` and `sim.directed.data_behind_decision` allow no split.
`sim.unseen_verdict.split`, `sim.pause_hides_queue.job_ends`, `sim.hidden_queue_cut.wrong_node`, `sim.queued_vote_lost_node.wrong_node` and
`sim.hidden_queue_pause.job_ends` expect the failures that are left.
