# The wait for a first echo put an error just past 5 s

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it showed.** One of three nodes falls silent, and a second node's engine is paused until 4.6 s after that. In 4 of 60 jobs the third had
its error after 5.07 to 5.13 s (P4). It takes engines that wait for a core: with waits of up to 0.1 s, 49 of 300 schedules of `latest_echo` were late.

**Causes.** The third node is heard by nobody, so only its lease raises the alarm, at 4.4 s. The engines printed why they then waited.

| Cause | Fix |
|---|---|
| Near the deadline an engine refuses a member that comes back. But it counted every member as heard at its alarm, so a late alarm let in one that had been away for 1.7 s. | A contact's silence before the alarm counts. It is a latecomer once no heartbeat has come from it for 1 s, and no first echo is awaited if all are. |
| A verdict that stood was repeated for 0.2 s, even past the deadline. | Past 4.6 s it ends at once, unless the network is slow, or a flood was lost on the way to or from a contact that has yet to settle. |

Neither lets a node settle while a decision is on its way to it from a node that P6 binds. A fault has touched the first kind of node, unless ten heartbeats in a row are lost by chance.
And nobody can learn more from a verdict that stands.

| Late errors | `latest_echo` | `returning_engine`, which returns at any time from 4.1 to 4.8 s |
|---|--:|--:|
| Before | 49 of 300 | not run |
| Latecomers, judged at the alarm | 0 of 1,000, the slowest 4.98 s | 7 of 3,000 |
| Judged all along, no wait for their echo, and no repeats unless a flood was lost | 0 of 600, the slowest 4.76 s | 1 of 3,000 |
| Nor for a contact that has settled | The same | 0 of 3,000, the slowest 4.89 s |

**Not taken.** Cutting all waits at the deadline would bring back the splits under loss. A latecomer's silence of 0.35 s, as during the verdict, happens by chance in one of 25 tries at 40% loss.

**Cost.** A node that returns so late is now left out, so both errors say "not agreed". Before, three in four of the third node's said "agreed". On fresh seeds of `overlaps`, `in_turn` and `lossy_verdict`,
7,000 in all, no step was split and one error of 29,537 changed to "not agreed".

**Test.** `sim.latest_echo.1` and `sim.returning_engine.*` allow no late error. `network.LateEcho` has six real jobs, which showed the bug only now and then.
