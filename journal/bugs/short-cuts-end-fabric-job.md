# Short cuts, or one broken connection, end a job on the fabric

**Found by** an independent tester (a model).

**How it showed.** Of two cuts of 2 s with 0.7 s between them, the second swallowed TCP's resend, and the job ended. So did one reset
connection, and a path that began to drop large packets without ICMP.

**Cause.** A link had one connection for good, and so took on its back-off, its failures and its packet size.

**Fix.** A link whose probes go unanswered is renewed. A second renewal within 2 s sets `TCP_MAXSEG` for packets of 1,280 bytes.

| Remedy | Outcome |
|---|---|
| Count a fabric's silence only while heartbeats pass | That was so already. It does not help where only the fabric is cut, and TCP's next try may come long after the heartbeats are back. |
| Cap TCP's intervals by a socket option | It needs the provider's sockets and a very new kernel, and the least cap is 1 s. |
| Let a new connection only prove the link, and wait for the old one | A connection that has lost a write would then hang the job, or need a guess at the provider's timers. |
| Connect anew, and reset both rings | The protocol would resend after every pause, which `calm_fabric` forbids. |
| Connect anew, and write again the frames that were not returned | Built |

While probes go unanswered, a lane opens a spare endpoint every 0.1 s, since a connection that is begun in a cut backs off too. The first that connects takes over the link, and asks the peer to do the same.

- **The old connection delivers at last**, perhaps minutes later. By then a label's 12 bits of position have wrapped. So after a renewal a frame counts only if its seal, a hash of its label and whole position, fits. A return carries its whole total.
- **A first draft renewed a link only if nothing at all came.** 2 of 300 schedules of `fabric_cuts` failed: the peer's own probes came, and put the renewal off. Now only an echo of a probe counts.
- **Endpoints cannot share a completion queue.** `ofi_rxm` 1.17 leaves a closed endpoint in the queue's wait set, and crashes at the next sleep.
- **`verbs` is left out.** On Soft-RoCE its links were renewed, but engines crashed in three tests, and in a fourth a lane hung. The one backtrace was in libfabric, at what fits the closing of an endpoint: `ofi_rxm` 1.17 frees a connection, and then posts a buffer to it
  for a completion that is still queued. Its newest source has the other order, which was not tried. Spares that are never closed would pin memory without bound.

**Fix, where links cannot be renewed.** They take [the detour by UDP](dead-fabric-port-replaces-healthy-machine.md), also in a job of one card. Without a new connection, a live link on which the card
has backed off or given up looks like a dead one, so any error there could break P7. The price is that a dead port of such a fabric no longer gives an error, but a slow job.
No such provider could be run: `sockets` has no descriptor to sleep on. Real jobs outlived a dead port and cuts in turn in a build whose `tcp` had no renewals.
The two tests that now expect a detour over `verbs` have not run.

**Cost.** Each frame has a seal, and each write an entry in a hash table. A lane that renews links holds a few more endpoints.
Behind ports of 2 Mbit/s, one round of 1 MiB blocks took 26.7 s in place of 23.3, and 14% more bytes, presumably through needless renewals. At 4 and 10 Mbit/s nothing changed (one run each).

Seed 1367 of `fabric_cuts` showed [a bug of the votes' UDP link](lossy-link-between-two-cuts-ends-job.md).

**Seen on the way.** Seed 48 of `dead_fabric` now met "nobody woke rank 4 for its work". In an all-to-all whose sizes differ, the rank expected
8 bytes from a neighbour that had none for it, and so did not wake it. `Transfer::advance` counted the look at that missing block as work,
though the step can only go on with the vote, which does wake the rank. It no longer does.

**Tests.** `fabric.StuckConnections`, `fabric.BrokenConnections`, `fabric.ShortCut`, `fabric.CutsInTurn`, `sim.fabric_cuts`, `unit.RingsTest` and `sim.unrenewed_cuts.1`, which was an expected failure.
