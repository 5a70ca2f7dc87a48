# A node that got heartbeats but no alarms had its error after 7.6 s

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it showed.** A path began to drop datagrams over about 250 to 407 bytes. The other nodes had their error in time.

**Cause.** An alarm needs 408 bytes. The node was content until the others exited, and then waited for its own cut.

**Fix.** Heartbeats say whether their sender has halted. If one sender's have said so for 0.7 s and no alarm has come,
the engine raises its own, and counts its deadline from the first of them. A single such heartbeat is not enough: the
alarm may only have been lost, and it names the cause better.

**Cost.** An engine keeps one date for each node that says it has halted. The alarm that it raises itself names that node,
and not the first cause.

**Test.** `sim.tiny_link.1`.
