# The job's own backlog on a fabric made errors late

**Found by** an independent tester (a model).

**How it showed.** All-to-alls of 1 MiB filled ports that queue only 2 ms. After a node was stopped, errors took 7.4 to 8.4 s over `tcp` at 8×4 and 20 Mbit/s, and 3.65 s over UDP. After a kill at 16×1 they took 5.0 to 6.6 s.

**Cause.** A datagram is stamped before it waits in its sender's ring, backlog and TCP buffers. That wait passed for a queue in the network, and was taken off every age. But heartbeats go by UDP, and skip it.

**Fix.** Late data on a fabric shows a queue only while its sender's proof is over 0.7 s old. Otherwise it marks the job as overloaded, since probes do wait behind it, and changes no age.
A port that really slows down holds up the heartbeats too, and so still counts, 0.7 s later at most.

| The tester's script | Before | Now | UDP |
|---|--:|--:|--:|
| Stop, 8×4, 20 Mbit/s | 7.4 to 8.4 s | 4.7 s | 3.7 s |
| Kill, 16×1, 200 Mbit/s, 1% loss | 5.0 to 6.6 s | 3.4 s | 3.5 s |

The second row also has [the earlier deadline](dying-machine-costs-more-than-a-silent-one.md).

**Left.** Linux goes on sending what a stopped engine has in its TCP buffers. While that arrives and heartbeats do not, the node looks like one behind a slow port, and P7 wins. That is the second by which the first row exceeds UDP, and it grows as links get slower.
Smaller buffers (`TCP_NOTSENT_LOWAT`) would shorten it, but may cost speed, and were not tried.

| Option | Why not |
|---|---|
| Late data on a fabric never counts | A port that suddenly slows would end a sound job. |
| Ignore each datagram that a heartbeat has overtaken | The same, whenever data waited in a buffer before the port slowed. |

**Test.** `unit.LeaseOfNode.TakesLateDataOnAFabricForAQueueOnlyIfHeartbeatsAreMissing`.
