# A dead card ended a job on the fabric, and a spare then replaced a healthy machine

**Found by** an independent tester (a model).

**How it showed.** A job ran on a fabric, with two cards. The switch port of one machine's first card stopped forwarding. The job ended (P7), the machine often blamed a healthy peer, and
4 of 12 jobs used up all their restarts and lost their checkpoint.

**Cause.** A fabric uses one device, and nothing took over for it. Heartbeats and the launchers' probes passed on the second card, so each attempt met the same dead port.

**Fix.** In a job of several cards, a link whose probes go unanswered for 1 s takes a detour (`src/transport/fabric/udp_detours.cpp`). Its datagrams travel inside those of the lane's UDP socket, on every card.
The protocol and its state stay as they are, so this works for any provider. Each end hails the other on the fabric, and goes back once that is answered. The tester's jobs now need no restart.

| Weighed | Why not |
|---|---|
| A fabric endpoint on each card | The second card need not be of that fabric, and `verbs` can crash as it closes an endpoint. |
| The socket's reliable messages as the carrier | Two protocols would resend the same bytes. |

**Cost.** A detour is slow: its datagrams have 1,280 bytes, and each goes on every card. It has not run over `verbs`.

**Tests.** `fabric.DeadCard`, `fabric.faults.dead_card` and `sim.fabric_detours.1`. Without the fix, 1,098 of 2,000 schedules of the last fail.
