# Launchers gave up on a rebooted machine whose loop of runs was catching up

**Found by** an independent tester (a model).

**How it showed.** With 8 nodes, each past run took 3 s to fail. The others heard the loop reach run 21 of 25, and gave up their checkpoint after 60 s.

**Cause.** Their wait took no note of that progress.

**Fix.** It begins anew whenever a machine is heard in a later run that is still before theirs.

**Cost.** None.

**Test.** `restart.Loops.ThatCatchUpAreAwaitedBeyondTheTimeout`.
