# Short pauses of a rank hid a dead link

**Found by** an independent tester (a model).

**How it showed.** A dead link alone gave an error after 3.5 s. One pause of a rank for 1 s made that 6.4 s, and seven made it 24.5.

**Cause.** A call's probes show nothing while either of its ranks is paused, and the link may have worked just then. So each pause [began the count anew](../lease.md), to keep P7.

**Open. The fix below was reverted.** [A review](../review-of-detector.md) predicted three schedules in which it ends a healthy job. Two were run on real processes: it ended 4 of 4 and 3 of 3 jobs, and 0.6.0 none. The review has remedies, and the argument for P7 below is wrong.

**The attempt** (`a2832421`). Once a wait has gone unanswered for 0.35 s in which both ends were heard, the link is suspect. If a rank or lane then misses its beats, which heartbeats tell all nodes,
the engine probes that link itself, at full size, and the other engine answers. Both run while their ranks are paused. Without a pause nothing is sent, and nothing changes.
The link is dead if no answer has come for the silence limit, up to a proof of the other node, and three more proofs have come. Either end can find that, also while its own rank is paused.

**Why P7 holds as before.** The engines' count begins anew with any answer, to the engine or to the call, with any overload, and with a pause of any engine. Heartbeats carry the end of the last such pause together with the proofs, so an engine that holds a
proof knows of every pause before it. So for 3 s probes left, somebody was there to answer, and nobody did. They have one gap, of about 0.5 s as the pause begins. The old count spans gaps of 0.7 s. A wait of an engine for a core is no pause: the prober leaves it out of the count, and the other end
answers from its socket before its third proof.

| Option | Why not |
|---|---|
| Leave the pauses out of the count, and add up the rest | Two harmless cuts around a pause then end the job, against P7. The error would also be late by the pauses. |
| Go by missing heartbeats | Only contacts trade them, and they pass a link that drops large datagrams. |
| Probe every suspect link, pause or not | It was built first. On ports that queue one datagram, four of 600 seeds of `policed_verdict` blamed a live link, whose calls still got answers. It also shifted all lossy schedules. |
| Probe as soon as a call waits | Probes for a node that has crashed would fill slow ports ahead of the heartbeats. |

**Cost.** Five to ten datagrams a second over a link that seems dead beside a pause, and one a second if they are answered. The heartbeat keeps its size.

**Left.**

- A pause of an engine, or of a whole node, still begins the count anew. In general it must. Let A's datagrams to B be lost from 0 to 2 s and from 3 s on, with A paused in between. Nobody can tell that from one cut, and if the second ends at 5 s, P7 demands success.
- A pause that begins within about 0.5 s of the need puts the error off by its length, once. So do pauses of ranks at both ends at once, and one of the only end that does not wait, if it covers the third second.
- A link that is dead only on a fabric, or in an overload, is judged as before.

**Tests.** `sim.directed.dead_link_beside_pauses`, `cuts_around_rank_pause` and `cuts_around_node_pause`. Each fails without its part.
