# A decision that awaited its confirmation split the survivors on a long path

**Found by** an independent tester (a model), part: the fixes of the core.

**How it showed.** On a path of about 350 ms a node was paused, while two others ran barriers beside an all-to-all that
waited for it. In 12 of 15 jobs a barrier succeeded on one of them and failed on the other.

**Cause.** The fix of `hidden-queue.md` brought it. An engine whose floods nobody echoes gives up an unconfirmed decision
that another node asks about. But one that knew all its steps' fates saw no use in waiting, and settled before an echo
could come. It took the other's first question for its verdict, while the other learned the decision from its flood.

A second cause showed only on real processes. A network profile's delay is a queue inside the sender, so an engine's last
floods, with its echo, ended with it.

**Fix.** On a slow network an engine that holds an unconfirmed decision waits for an echo, for as long as heartbeats or
alarms keep coming. So does one that lacks a decision which may have to be relayed. The others fall silent once they have
their verdict, and only then does their question stand for it. An engine sends what its profile still delays as it ends.

A first draft waited only once another node had asked. That left 2 splits in 3,000, where the decision was lost or had to
be relayed. A second waited on fast networks too, and put an error at 5.18 s (`faults` 1867).

**Cost.** On a slow network an error may come up to a round trip later. If nobody hears the node, it comes 0.35 s after the
others' last word.

**Test.** `sim.long_confirmation.*`: 12 of the suite's first 300 seeds split without the fix. `launch.silence.EngineEnd`
shows that the last floods leave. With only the first mended, the tester's script split 5 of 30 jobs.
