# A queue that nobody sees makes a slow node look cut off

**Open.**

**Found by** the simulator (`slow_port_faults` on its real network, and `slow_port_pause`).

**How it shows**. A port slows to under 1 Mbit/s with seconds of data on their way, just as a fault strikes.

| Promise | What happens | In the suite that aims at it |
|---|---|---|
| P6 | The slow node, which no fault touched, succeeds in a step that fails on another such node | 38 of 2,000 of `hidden_vote` |
| P4 | The error names the wrong node | 7 of 1,000 of `hidden_queue_cut` |
| P7 | A pause of 2 s ends the job | 5 of 2,000 of `hidden_queue_pause` |

The split needs a step that runs beside other traffic, since a step's own blocks have left before it is decided. No
other suite has shown one. The step has happened everywhere (P5), and its blocks are right (P1).

**Cause**. The slow node's votes and heartbeats wait behind its data. If that data is for a node that has failed,
nothing arrives anywhere, and the others see exactly what they would see of a cut.

**No protocol keeps both P4 and P6.** Let the ports of A and B both slow down with data for C, which is lost. For longer
than any deadline, neither gets anything that the other sends. Each sees what it would see if the other had crashed, so
by P4 it must end its call without another message. Take a run in which a step of A and B succeeds, and let the queues
begin just before its last message. The sender cannot tell, and succeeds. By P6 so must the receiver, without that
message. Repeat that for each earlier message: both succeed with no message at all, even where the other never entered,
which breaks P5. This is the two generals' problem, and more rounds only move the moment. Likewise a node that hears
nobody cannot know whether it is cut off itself, so no rule always names the right one.

That proof needs both ways hidden. With only one slow way out, as in `hidden_vote`, a second vote in every step could
let the slow node follow the others' verdict. It would double the time of every barrier, leave the case above, and was
not built. Waiting for the acknowledgment of one's vote is not enough: the victim's vote may have reached only the slow
node.

**Tried**. `probes-fill-slow-port.md` removed the hidden queues that probes built, and
`new-queue-taken-for-solitude.md` and `early-alarm-overtakes-new-queue.md` most of the jobs that a harmless pause ended.
In the rest (such as 649, 880 and 1141) the lease itself runs out: each side sees one queue, and its word of that waits in the
other. Adding the unproven queue to the lease might save them, but would break P4 after a burst of strays. It was not
tried.

**Test**. `sim.hidden_vote.splits`, `sim.hidden_queue_cut.wrong_node` and `sim.hidden_queue_pause.job_ends` expect
these failures.
