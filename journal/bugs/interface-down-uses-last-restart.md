# An interface that went down as the ranks joined used a restart

**Found by** an independent tester (a model).

**How it showed.** With `--max-restarts 1`, a machine's data interface was down for 6 s while the new ranks started. The run failed with its checkpoint. If its datagrams were only dropped, the launchers waited.

**Cause.** Ranks that find no card fail at once, and only a silence excused an attempt.

**Fix.** A launcher whose ranks fail before they have joined looks for a card as they would. If there is none, that counts as a silence. Any launcher whose ranks have not joined waits for the others' excuses before it ends the run.

**Ruled out on paper.** The probes alone take a second to find a dead link, and find none behind a firewall.

**Cost.** None.

**Test.** `restart.data_network.LostCards`, for a card that is down and one without an address.
