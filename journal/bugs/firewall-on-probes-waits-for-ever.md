# Launchers waited for ever once a firewall began to drop their probes

**Found by** an independent tester (a model), part: restarts.

**How it showed.** While a job with `--port` ran, a machine got a firewall that passed only those ports. After a rank's death, the launchers waited
without end for a network on which the job would have run.

**Cause.** The silence of a probe that had answered before counted as an outage, and an outage has no limit.

**Fix.** With `--port`, launchers try an attempt after each `--startup-timeout` of an outage. It uses no restart if it does not form, however its ranks end.

The first fix tried only if a member reached no other, since ranks can join around a dead pair, and trials would then use up the restarts. So a firewall
between one pair still held the job. Now a trial whose ranks have joined is excused too, if it ends in silence with no later step saved.

**Cost.** Such a restart takes one `--startup-timeout`. While a pair is really dead, the program is started that often.

**Test.** `restart.data_network.LateFirewalls`, and `FixedPorts` and `TrialsAcrossPairs` for real outages.
