# Two runs with one id, token and rendezvous can form one job

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** One machine is at member 1 of a loop, and another at member 2. Their ranks exchange data, with status 0.

**Cause.** Launchers compare [only the run's id](../run-ids.md), since commands may differ by machine.

**Checked** by a model that had not written [the argument](../run-ids.md#one-id-for-two-runs). It holds. `./a 1` on one machine and `./a 2` on the other, with one id, is also how a sound job gives each node its own argument.
Both give the launchers the same options, files and messages, so a rule that refuses one refuses the other. A [trace](new-launchers-begin-afresh.md) does not help: a machine may have skipped the first run, or have left it just as a launcher does that is to be succeeded.

**Fix.** That argument assumed that commands may differ unasked. They are now [compared](../first-start.md#one-id-for-two-runs), unless all launchers have `--different-commands`. Equal commands with one id are a rule of the manual.

**Test.** `restart.run_ids.Commands`.
