# A spare that was cut off as a run began stood in for a node of the next

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** The spare had met one node. The first run succeeded without it, and a restart of the second had ranks of both, and
status 0. 0.4.0 has this too.

**Cause.** The nodes removed their notes, as no launcher of their run was missing. The spare had never been in it.

**Fix.** The note stays unless every launcher was heard to be in the run. It [names them](paused-machine-joins-next-run.md), and launchers
pass on the names that they know. One that learns that it is behind leaves at once, and can join nobody who knows less.

**Cost.** A job that succeeds without having heard every launcher leaves its note behind. Launchers send each other the names
that they know.

**Test.** `network.MissedStart`.
