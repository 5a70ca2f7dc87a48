# With a long silence limit, a firewall at start-up was called a silent node

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** With UDP blocked and `--silence` of 20 s or more, or no less than `--startup-timeout`, start-up failed
with `node_silent`, and without the advice to check the interface and firewall.

**Cause.** The lease knows start-up by the time that it allows beyond the silence limit, which was then 0.

**Fix.** That allowance is at least 1 s.

**Cost.** With such settings, start-up waits 1 s longer for a node that it never hears.

**Test.** `launch.silence.Startup`, `test_a_firewall_is_named_however_long_the_silence_limit_is`.
