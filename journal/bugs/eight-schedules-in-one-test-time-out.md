# A test of eight simulated jobs ran out of time on busy cores

**Found by** repeats of the tests under load.

**How it showed.** `Traces.OnAnyOneMachineKeepTheRunFromBeginningAfresh` was ended after its 60 s under ASan, with 8 s of processor time. In CI it took 30 s under TSan.

**Cause.** It ran all eight cases in one process. They use virtual time, so the limit only guards against a hang.

**Fix.** Each case is a test of its own, with the same steps and check.

**Cost.** None.

**Test.** `restart.OnAnyMachine/OneTrace.*`.
