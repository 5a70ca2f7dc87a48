# A rank that was cut off wrote over its successor's output

**Found by** an independent tester (a model).

**How it showed.** A machine was cut off while rank 0 computed. The spare finished the forecast, and the old rank then wrote step 15 over step 40.

**Cause.** The restart came after about 5 s, but ranks that were cut off had 35 s.

**Fix.** A launcher kills its ranks within a second once their job has halted and those that it does not hear have the votes to replace it (`restart/fence.cpp`).
Each launcher tells of the oldest attempt whose ranks may still run, and node 0 holds the start until none has an earlier one (`restart/old_ranks.cpp`).

**Tried first.** To hold the plan instead of the start. That added its wait to those for twins and stand-ins, and moved every schedule of the simulator, in which two planted bugs then went uncaught.
The simulator does not model the held start.

**Second fix.** Ranks that had left a job got no error, and wrote on while the script's next job restarted on a spare. An outvoted launcher now stops them with SIGSTOP.
It lets them go on when it hears the others again, and kills them if it was replaced, or after `--startup-timeout`. To kill them at once would fail a job for a short cut.

**What is left** is [a program that holds the only copy of its results](cut-off-leaver-writes-beside-successor.md).

**Cost.** A restart after a machine falls silent takes about 3 s more. Ranks on the outvoted side of a cut get no grace, and their filters 0.4 s.

A cut that outlasts `--startup-timeout` now ends the work that follows a job on the outvoted side. The same line does it again.

**Test.** `restart.attempts.CutRanks`, `restart.leavers.CutLeavers` and `restart.leavers.LongCuts`.
