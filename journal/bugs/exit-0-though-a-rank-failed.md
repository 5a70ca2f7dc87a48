# A launcher exited with 0 although a rank on another machine failed

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. Rank 1 exited with 7 half a second after leaving. Launcher 0 had exited with 0 by then, and
printed nothing.

**Cause**. Without restarts, a launcher hung up as soon as its own ranks were gone.

**Fix**. Every launcher waits for node 0's `succeeded`, which goes out when all have said `bye` and none
`failed`. A lost connection must not turn a good job into a failed one, so guests call again with a ticket,
and repeat their last words. A launcher that stays lost gives status 1 and "cannot tell whether all ranks
succeeded", but only once nobody else is at work, so that the doubt ends no rank. TCP keep-alive finds a dead
machine.

**Tried and failed**. Letting only node 0 wait was considered, and dropped: the other launchers would still
have answered wrongly.
In the first version node 0 left as soon as it had sent `succeeded`, and a guest that was just calling again got
status 1, which the test showed under ASan. Guests now echo that message, and node 0 stays for the echoes.

**Cost**. Launchers stay until the last rank of the job has ended. A rendezvous that is lost for good gives
status 1. The launchers' protocol has three more messages.

**Test**. `launch.rendezvous.Endings`. Two older tests asked for the bug: one for status 0 after node 0 and
its rank were killed, one for a launcher that ends before rank 0. They now check that the other ranks finish,
and keep node 0 back with a daemon.
