# A launcher waited for ever if its only rank was stopped and its machine cut off

**Found by** an independent tester (a model), part: faults.

**How it showed**. The other nodes failed and exited. This node's launcher, engine and rank stayed.

**Cause**. An engine whose ranks are all stopped and that hears nobody sees just what it would see if the job were
suspended with the other engines, so it must wait. The launcher ignored its lost connection.

**Fix**. The kernel of a suspended machine still answers TCP, and that of a lost one does not. Once a second,
a launcher asks its connections when they were last acknowledged. If a rank is stopped and a machine of the job does
not answer, for four silence limits on end, the job fails. A bound in the engine would have ended long suspensions.

**Cost**. A suspended job ends if the launchers' network is down for about 18 s.

**Test**. `network.LostMachine`.
