# Behind a slow port or on a long path, an error may come later than the delay explains

**Open.**

**Found by** the simulator (`slow_port_faults` 202200012, 203200305 and 204200737 on f7e08b6, which now pass).

**How it shows**.

| Case | How late | How often |
|---|---|---|
| A port of about 1 Mbit/s or less | 6 to 15 s after the fault, which is more than 5 s and the longest queue | 1 in 200 of `slow_silence`, 1 of 2,000 of `slow_port_faults`, 1 in 10 of `hidden_vote` |
| A path of 0.15 to 1.5 s | By the delay for each trip, where P4 adds it once: up to 21 s | A quarter of `long_path_in_time` |

**Cause**. One queue puts off the alarm, and the verdict then waits in a second, often of its own making. It used to
give up at its deadline, and survivors then failed different steps (`slow-network-splits-survivors.md`). So that fix
made late errors more frequent. A dead link is judged only after two round trips through the longest queue anywhere.

**Tried**. Engines send no decision back to whoever sent it, and no steps to a node that is out of touch. They send
decisions unasked only while heartbeats are slow, or near the deadline once asking has taken 150 ms. Before that last
condition, hundreds of decisions built a drained queue again (`sim.slow_silence.asks_once_the_queue_has_drained`).
Heartbeats count as slow for 2 s after their queue has drained, so an engine now first gives all members 50 ms to echo a flood.
`probes-fill-slow-port.md` removed another cause, and the error of 40 s. Behind a long queue an unanswered flood is repeated every 0.3 s, not 0.1: the repeats alone had kept a port of 200 kbit/s
from draining, so the verdict waited for the whole queue twice (`sim.queued_vote.floods_let_the_queue_drain`). That left the counts
above as they were. A node without a step in doubt could give its
ranks their error and stay to pass news on. That is not built.

**Test**. `sim.slow_port_faults.late_error`, `sim.queued_vote_lost_node.late_error`,
`sim.long_path_in_time.late_error` and `sim.dying_in_overflow.late_error` expect a bounded number of these, and fail on any other violation.
A third case, the slow search for an MTU, is [fixed](endless-mtu-search-on-long-path.md).
