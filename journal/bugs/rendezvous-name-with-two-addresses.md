# Only the first address of the rendezvous name was used

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. The head node's name had an outer and a cluster address. A launcher that reached only the
second was refused until the deadline.

**Cause**. Node 0 listened on the first address, and the others called only that.

**Fix**. Node 0 listens on all its addresses if the name has several. A caller tries them in order, and gives
each 1.2 s. If one answers after an earlier one refused, it goes through them once more, since node 0 may have
come up in between.

**Tried and failed**. Calling all addresses at once was considered and dropped: the winner picks the job's
network, which would have been left to chance.

**Cost**. With such a name the port is open on every interface of node 0's machine.

**Test**. `launch.rendezvous.Names`, with and without restarts.
