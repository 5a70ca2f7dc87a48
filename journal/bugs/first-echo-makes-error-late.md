# The wait for a first echo put an error just past 5 s

**Fixed for a pause, and open for a cut.**

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it showed.** One of three nodes falls silent, and a second node's engine is paused until 4.6 s after that. In 4 of 60 jobs the third had
its error after 5.07 to 5.13 s (P4). It takes engines that wait for a core: with waits of up to 0.1 s, 49 of 300 schedules of `latest_echo` were late.

**Causes.** The third node is heard by nobody, so only its lease raises the alarm, at 4.4 s. The engines printed why they then waited.

| Cause | Fix |
|---|---|
| The woken engine's floods counted as progress, and so began a new wait. Its ranks then killed it, so the wait ran to its end. | An engine that wakes from a pause of over 1 s, 4.2 s or more into the 5, settles at once. It sends only its last word, which frees the others. P6 does not bind it. |
| A verdict that stood was repeated for 0.2 s, even past the deadline. | Past 4.6 s it ends at once, unless the network is slow, or a flood was lost on the way to or from a contact that has yet to settle. Nobody can learn more from it. |

**Tried and taken back:** the third node refused a contact from which no heartbeat had come for 1 s. That also covered cuts, and 7,000 fresh schedules with faults and loss split no step.
But six directed schedules, such as `late_first_echo`, lose just those heartbeats, and every seed of them split. Only the paused node itself can tell its pause from such a loss.

| Late errors | `latest_echo` | `returning_engine`: a pause or cut that ends 4.1 to 4.8 s after the fault |
|---|--:|--:|
| Before | 49 of 300 | not run |
| Refusing the silent contact | 0 of 1,000, the slowest 4.98 s | 7 of 3,000 |
| That, with no wait for its echo and the second fix | 0 of 600, the slowest 4.76 s | 0 of 3,000 |
| As built | 0 of 600, the slowest 4.90 s | 6 of 3,000, all after a cut |

**Still open.** If the second node is cut off and returns 4.5 s after the fault, while engines wait for cores, an error can take up to 5.12 s. To both ends that looks like lost heartbeats, after which P6 needs the wait.

**Cost.** The woken node's error says "not agreed", as it did when its ranks killed the engine.

**Test.** `sim.latest_echo.1` and `sim.returning_engine.1` allow no late error, and a planted bug holds each fix. `network.LateEcho` has six real jobs, which showed the bug only now and then.
`sim.returning_engine.cut_ends_at_the_deadline` expects what is open. The campaign allows those six, and none after a pause.
