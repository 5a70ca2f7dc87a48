# A machine that woke from a pause passed a barrier that had failed on all others

**Found by** an independent tester (a model).

**How it showed.** A machine was paused before its rank entered a barrier. The others failed it, with an agreed verdict. Seconds later the machine woke, and its rank entered the barrier and succeeded.

**Cause.** A node does not count its own pause, since the whole job may have been suspended. So its lease looked sound, and the rank decided from the votes in its socket before the engine had read the alarm.

**Fix.** The engine shows a time on the machine's own clock, after which no ballot of the node votes or decides. That is 2 s after the last sign of life that was echoed by a node that had not halted.
A pause lets it pass without any thread having to notice. Only an echo of a later sign moves it on, so a job that was suspended as a whole resumes. That covers every step, also those of `leave` and of a checkpoint.

A node whose engine and ranks have run ever since that sign is not held. It halts by itself, and behind a slow port its echo may always be over 2 s old.

The monotonic clock also stands still while Linux itself is suspended. So the library now keeps all its times on `CLOCK_BOOTTIME`, which runs on.

**Not preventable.** A virtual machine whose clocks all stand still in its pause sees nothing of it. To that machine the old votes are new, so only a round trip within every step could tell, and a pause just after
that trip would look the same again. The rank then differs on that one step, as P6 allows for a paused node.

**Cost.** After a suspension, steps wait for one round of heartbeats. Steps that ranks drive stand still from 2 s into a pause of their engine.

**Tests.** `known.woken-node-passes-step-that-failed` expects what is not preventable. The others are `system.WokenNode` and `unit.LeaseOfNode.LetsNoBallotGoOnAfterALongPauseUntilItsEchoIsFresh`.
