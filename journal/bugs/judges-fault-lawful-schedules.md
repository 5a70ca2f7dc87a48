# The simulator's judges fault some schedules that keep the promises

**Open.** The judges were left as strict as they are. So the full campaign fails on a few seeds.

**Found by** the simulator, on fresh seeds and in its full campaign.

| Seeds | The judge says | What the trace shows |
|---|---|---|
| `queued_vote_lost_node` 1400028123 | No call has returned for 40 s. | One step sends 0.5 MB through 152 kbit/s, beside the heartbeats. Nothing is resent, and it ends after 45 s. |
| `links_in_overload` 1300001107 | The same. | Steps through 350 kbit/s take 60 and 74 s, and succeed. Heartbeats, probes and acknowledgments take over two thirds of that port. |
| `lossy_dead_link` 361 and 474 | The same. | At 25% loss a block crosses a live link at 10 kB a second. No call needs the dead one yet. |
| `entangled` 1820009613, `entangled_faults` 15082, `staggered` 3148 | Nobody woke a rank for its work. | A leader looks every 1 ms whether the data beside its deposits has left. A beat ran its pass at most 0.4 ms before that deadline. `entangled` 1810009390 had a deadline 17 µs away on a6322b2. |
| `long_path` 1300004072 | An error came 9.9 s after a link was needed. | The link first lost only probes, and that step succeeded. The next needed it 0.55 s after the last of them, so the judge took both for one need. From there the error took 7.4 s, which is [the known delay of a long path](late-errors-behind-slow-port.md). |
| `long_path` 4419 | The same, with 17.3 s. | The first lost probes were for a vote that had arrived. No call returned meanwhile, so the judge took the job to be at rest, but its step needed the link only 7 s later. |
| `long_confirmation` 551 and 2001 | Errors came after 5.05 and 5.11 s. | The paths have 116 and 144 ms of delay. P4 adds that, and the judge does so only from 150 ms on. |
| `memory` 2000000000, and 4 more of 18 fresh seeds | The engines grow by over 8 bytes a step. | The growth ends. They hold 348, 408, 415 and 427 kB after 1,400, 8,600, 17,000 and 35,000 steps, and two other seeds go alike. What fills up was not traced. |
| `overlaps` 18654 | Leaving succeeded on one survivor and failed on another. | The others had left when a deaf node raised its alarm. The last survivor got no echo, and followed that node's verdict. P6 exempts the final `leave`, and the judge does not. |
| `cards_and_faults` 57, also with one healthy card | An error came 6.6 s after a link was needed. | The link lost a vote whose sender had finished its step, and whose target then computed for 8 s. The alarm came 30 ms after the target's next call. That vote had arrived, and no call needed the link until 3.6 s before the error. |
| `in_turn` 344 with two rails | An error came after 6.3 s. | By reading: a card of 50 kbit/s went on delivering what it had queued, and what the paused node's socket had dropped from the other card. [That now counts for nothing](strays-pass-for-hearing.md). 2 of 8,000 such schedules were late, and now none is. |

| The judge of | Now |
|---|---|
| Needed links | A link that has carried data counts as needed for good, [except while the job is at rest](../needed-links.md). That still faults `cards_and_faults` 57. |
| Hangs | As it was. `--crawl` tells a slow step from a hang: with it, the arrival of a piece that has never been sent before is progress. There are only so many. |
| Leaving | As it was. An engine that knows the decision to leave now shows it, whatever a deaf node doubts. Without that, 33 of 500 schedules of `deaf_at_leaving` split. |

**Tried and taken back,** since each could let a real bug pass: excusing a pass that comes under 1 ms before a ballot's deadline, and adding the queues of shared links and cards to the 5 s.
No seed of today shows the first case.

**Test.** `sim.deaf_at_leaving.1`. These expect the failures: `sim.memory.queues_still_fill`, `sim.*.link_taken_for_needed` and `sim.*.slow_step_taken_for_hang`.
Every seed of `crawling_step` shows the last. `slow_step_is_no_hang` holds that those schedules break nothing else.
