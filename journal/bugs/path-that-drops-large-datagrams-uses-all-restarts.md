# A path that dropped large datagrams used all restarts

**Found by** an independent tester (a model).

**How it showed.** For 25 s one path dropped datagrams of over 600 bytes, and there was no spare. Each attempt restored, failed and used a restart.

**Cause.** Only an attempt whose ranks had not joined was excused, and small datagrams are enough to join.

**Fix.** An attempt is also excused if it ends in a silence before any new checkpoint, and the probes doubt a link between its members. That does not hold with `--port`, where a firewall may make all links doubtful.

**Ruled out on paper.** To wait, as for a dead link, could last for ever: a path that drops the probes' fragments may carry the job well.

**Cost.** The launchers try again and again while the path lasts.

**The first whole CI** failed on the expected failure of a dead pair behind a firewall. It had left out `--port`, and without that option this fix mends it. It now has both forms.

**Test.** `restart.data_network.NarrowPaths` and `restart.LastRestart.IsNotUsedByADoubtfulLink`.
