# A pause of 2 s behind a slow port ended a job of two nodes

**Found by** the simulator (`slow_port_pause` 204300166 and 9330966).

**How it showed**. The node that woke sent seconds of data ahead of its heartbeat, and the other called it silent.

**Cause**. A new queue takes 0.4 s to be believed. The alarm by hearsay waited for that, and the alarm of a node
that hears nobody did not.

**Fix**. Both wait.

**Cost**. That alarm comes 0.4 s later while datagrams come late.

**Test**. `unit.LeaseOfNode.IsNotAloneWhileANewQueueHasYetToShow`, `sim.slow_port_pause.new_queue_after_a_pause`.
