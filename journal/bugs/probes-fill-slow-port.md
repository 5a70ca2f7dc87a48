# The library's own probes filled a slow port, and so put off errors and steps

**Found by** the simulator (`hidden_queue_pause` 613, `links_in_overload` 742, and the new `queued_vote_lost_node`).

**How it showed**. Behind a port of 150 to 400 kbit/s, a step took over 40 s after a harmless pause, and a dead link's
error took 40 s. The error for a lost node was late or named the wrong node in 82 of 3,000 schedules.

**Cause**. A connection that has waited for 2 s sends twenty full-size probes a second, which is 200 kbit/s. An
overload stops that, but failed to in four ways.

| Case | Why the probes went out | Fix |
|---|---|---|
| 613, which was slow and no hang | The slow node had been paused, so its job clock lagged until a heartbeat passed the queue. Its word of the overload had expired on arrival. | An overload is dated on the wall clock. |
| 742 | The test of one link lifted the limit for all of the node's connections, also those to the slow port. They queued 17 s. | Only the suspected link gets all its probes. |
| A lost node | Probes for it arrive nowhere, so nothing showed the queue that they built. | A node whose proof has stood still for 1.4 s is spared. That leaves 8 of the 82. |
| `queued_vote_lost_node` 7800021 | For over 2 s the port passed only data for the lost node. No late datagram arrived, so the overload expired, and probes took the queue from 11 s to 15. | After a long queue, the overload lasts for as long again as that queue, up to 2 s. The error comes after 22 s, not 28. |

The 22 s are two real waits. The victim's proof might be in the queue of 11 s, which puts off the alarm. The slow node may then have decided a step that
the other survivor has in doubt, and its answer takes 6 s through what is left of the queue. Settling sooner would risk a split. That breaks P4, and is [a known issue](late-errors-behind-slow-port.md), which `sim.hidden_queue_cut.late_behind_a_second_queue` expects.
The schedule of 7800021 has shifted since. It names the wrong node again, as in 0.4.1, and is that expected failure.
It is as frequent as in 0.4.1: 4 of 4,000 fresh seeds, against 5.

The first form of the third fix took a proof for new only if it had moved by 25 ms at once. Urgent heartbeats move it by
10 ms each, so a dead link on a path of 0.37 s was never found (`long_path` 691, 721 and 1709).

**Cost**. None measured. A wait for a link already began anew when a silent node came back.

**Test**. `sim.hidden_queue_pause.probes_after_a_pause`, `sim.links_in_overload.only_one_link_is_tested`,
`sim.queued_vote_lost_node.probes_for_the_victim`, `sim.long_path.urgent_beats_are_no_silence`, and in
`unit.LeaseOfNode`: `TellsOfAnOverloadThoughItsClockLagsAfterAPause`, `SparesASilentNodeItsFullProbes`, `SparesALongQueueItsFullProbesThroughALull`.
