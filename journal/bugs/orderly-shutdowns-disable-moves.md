# Orderly shutdowns counted as faults of their machines

**Found by** an independent tester (a model).

**How it showed.** After three rolling restarts, a job no longer left a slow machine.

**Cause.** To the other ranks a shutdown is a death on that machine, and two such make it a bad one.

**Fix.** A launcher withdraws its blame once it hears that the blamed one is leaving, whichever comes first.

**Cost.** None.

**Test.** `restart.Shutdowns.AreNoFaultOfTheirMachine`.
