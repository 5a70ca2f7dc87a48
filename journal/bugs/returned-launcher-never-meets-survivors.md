# A returned launcher never learnt where the survivors were

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Launchers 0 and 1 returned together at a new address. Launcher 1 never met the others, and
the job failed.

**Cause.** Addresses were sent only at the start of a connection, when launcher 0 knew none, and never
replaced an old one.

**Fix.** They are sent again when they change, at most twice a second. An address at which the sender reaches
a launcher replaces one at which the receiver does not.

**Cost.** A few more messages at start-up and after a loss.

**Test.** `restart.machines.Moves`.
