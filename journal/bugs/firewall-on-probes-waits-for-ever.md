# Launchers waited for ever once a firewall began to drop their probes

**Found by** an independent tester (a model), part: restarts.

**How it showed.** While a job with `--port` ran, a machine got a firewall that passed only those ports. After a rank's death, the launchers waited
without end for a network on which the job would have run.

**Cause.** The silence of a probe that had answered before counted as an outage, and an outage has no limit.

**Fix.** With `--port`, launchers try an attempt after each `--startup-timeout` of an outage, if a member reaches no other. In a real outage such an
attempt cannot form, and then it uses no restart, however its ranks end.

**Cost.** Such a restart takes one `--startup-timeout`. Launchers still wait if a new firewall drops the probes of only some pairs: ranks can join
around a dead pair, so trials would use up the restarts and drop the checkpoint.

**Test.** `restart.data_network.LateFirewalls`, and `FixedPorts` for real outages.
