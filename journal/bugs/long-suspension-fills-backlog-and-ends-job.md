# A long suspension ends a job that may restart, if only some launchers are stopped

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed.** All ranks and one launcher are stopped. The attempt ends with "the machine of node 1 does not
answer". It was shown in 45 s with two lowered sysctls. By estimate the defaults take ten minutes with 64 launchers.

**Cause**, by reading. The others call the stopped launcher afresh until its listen queue is full. Its kernel then
drops their calls, and [an earlier fix](stopped-rank-holds-launcher.md) takes the machine for lost. No release had this.
That fix stays, since it ends a hang and this costs a restart.

**Fix.** A call that a silent launcher's machine has taken is kept, with keep-alives, as long as that machine answers.
A guest without restarts called a stopped node 0 in the same way, and keeps its call too.

**Cost.** Keep-alives on the call that is kept.

**Test.** `network.StoppedLauncher`.
