# Two short cuts before the ranks joined used up a restart

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** Two cuts of 1.85 s, 0.95 s apart, gave "the launcher of node 1 was silent for 3s".

**Cause.** TCP had backed off, and sent nothing in the gap. The fix of
[short-cut-before-join-uses-up-restart](short-cut-before-join-uses-up-restart.md) had only moved the limit.

**Fix.** While TCP is resending on a connection, the launcher makes a further call every 200 ms. The first to
complete replaces the connection, unless that has recovered.

**Tried and dropped.** Giving the connection up sooner was considered. On a slow network no call would then
last.

**Cost.** Five SYNs a second from each launcher to a machine that is lost, and a handshake after some losses.
The gap must have room for a handshake, which takes about four round trips.

**Test.** `restart.machines.Cuts`, `test_count_apart_though_tcp_sends_nothing_between_them`.
