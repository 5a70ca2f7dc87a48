# A proxy that closed only a joining launcher's side lost its failure

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A rank failed, and its launcher exited. The other launchers, whose ranks had finished, waited without end.

**Cause.** The launcher left once TCP had acknowledged its last words. The proxy had, and then dropped them. Node 0's connection
stayed open, and the proxy answered its probes.

**Fix.** A launcher that has sent a failure waits for node 0 to pass it on, and calls again meanwhile.

**Cost.** It exits up to 2 s later if node 0 is stopped or cut off.

**Open.** A launcher that is killed behind such a proxy is not missed until the proxy closes the other side too. Node 0 sees what it
would see of a paused launcher, whose ranks may still succeed. A time limit would fail that job, so none was added.
The expected failure is `known.launcher-killed-behind-proxy-is-not-missed`.

**Test.** `launch.rendezvous.Endings`, `test_its_failure_passes_a_proxy_that_closes_only_its_side`.
