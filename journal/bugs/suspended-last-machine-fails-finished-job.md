# A suspension of the last machine failed a finished job

**Found by** an independent tester (a model).

**Cause.** [A first fix](half-closing-proxy-loses-failure.md) gave up on any launcher that did not answer.

**Fix.** Launchers name it, and go on waiting.

**Cost.** Launchers also wait for one that was killed [behind a proxy that stays open](half-closing-proxy-loses-failure.md).

**Cost.** A launcher that has died without a word behind a proxy is awaited until the proxy closes.

**Test.** `launch.rendezvous.Endings`.
