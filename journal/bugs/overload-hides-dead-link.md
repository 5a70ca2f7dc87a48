# A dead link was never reported beside a slow port or on a long path

**Found by** the simulator (`slow_port_faults` 205000411 on f7e08b6), and an independent tester (a model) on real
processes with seconds of delay.

**How it showed**. No error in 40 s.

**Cause**. While datagrams came late anywhere, the job was overloaded, sent no full probes and took no link for
dead. Resends and probes for the dead link kept that up, and on a long path every datagram is late.

**Fix**. Only a delay beyond the sender's fastest datagram is an overload. An overloaded socket still sends a full
probe every 2 s. A wait that lasts 6 s gets all its probes for 3 s, and is judged when they have had time to return.
A reader that is behind excuses only its own node's links.

**Cost**. An overload that drops every full probe to one node for 9 s is taken for a dead link.

**Test**. `unit.LeaseOfNode.FindsADeadLinkInAnOverloadThatNeverEnds`, `sim.long_path.1`, `sim.links_in_overload.1`.
