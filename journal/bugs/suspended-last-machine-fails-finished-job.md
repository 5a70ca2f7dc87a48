# A suspension of the last machine failed a finished job

**Found by** an independent tester (a model).

**Cause.** [A first fix](half-closing-proxy-loses-failure.md) gave up on any launcher that did not answer.

**Fix.** Launchers name it, and go on waiting.

**Test.** `launch.rendezvous.Endings`.
