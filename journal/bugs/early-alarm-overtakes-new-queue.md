# After a pause of 2 s, the alarm came before a new queue was believed

**Found by** the simulator (`hidden_queue_pause`).

**How it showed**. A harmless pause just as a port slowed down ended 7 of 1,000 jobs.

**Cause**. A datagram is late after 0.4 s, late ones must keep coming for 0.4 s, and a node counted as hearing only
through a queue of over 0.5 s. That and the pause make 3.3 s, which is when the early alarm comes. It waited 0.4 s more
while it knew of late datagrams, but the slow node's word of them is in the same queue.

**Fix**. Once datagrams have come late for more than a beat, the early alarms wait until 4.4 s. A node counts as hearing
as soon as it believes in any queue. 5 of 2,000 jobs still end: see `hidden-queue.md`.

Waiting so after a long queue too made more errors late in `slow_silence`, so it holds only for queues under 1.1 s.

**Cost**. After such a sign, the error for a silent node comes up to 1.1 s later, within its deadline.

**Test**. `sim.hidden_queue_pause.new_queue_is_given_time`, and in `unit.LeaseOfNode`:
`WaitsOutItsLeaseAfterASignOfAQueue`, `HearsThroughAQueueAsSoonAsItBelievesInIt`.
