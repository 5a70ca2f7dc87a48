# Launchers that lost each other were said not to have come back

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Launchers 1 and 2 lost each other as a rank died. All three ended with "launcher 1 did not come back", even launcher 1.

**Cause.** The planner had one sentence for all that it left out.

**Fix.** If some hear a missing launcher and others do not, the line says "launcher 2 did not hear launcher 1".

**Cost.** None.

**Test.** `restart.data_network.PartedLaunchers`.
