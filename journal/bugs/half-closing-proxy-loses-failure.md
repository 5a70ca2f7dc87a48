# A proxy that closed only a joining launcher's side lost its failure

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A rank failed, and its launcher exited. The other launchers, whose ranks had finished, waited without end.

**Cause.** The launcher left once TCP had acknowledged its last words. The proxy had, and then dropped them. Node 0's connection
stayed open, and the proxy answered its probes.

**Fix.** A launcher that has sent a failure waits for node 0 to pass it on, and calls again meanwhile.

**Cost.** It exits up to 2 s later if node 0 is stopped or cut off.

**A launcher that was killed** behind such a proxy was not missed either. Its keeper now sends a last word. If that is killed too, a launcher that has only others to wait for
asks whether they live, and names them after `--silence` and `--startup-timeout`.

**What is left.** It waits on until the proxy closes, since a paused launcher looks the same. A first version gave up then, and an independent tester (a model) showed that this failed a job
whose last machine was only suspended while it wrote the results.

**Tests.** `launch.rendezvous.Endings`: `test_its_failure_passes_a_proxy_that_closes_only_its_side` and the two after it. What is left is `known.dead-launcher-behind-open-proxy-is-awaited`.
