# After one failed run, a machine raced through all its other runs

**Found by** an independent tester (a model), part: operator. A developer (a model) added the killed launcher.

**How it showed.** Machines looped over runs, each with its own token or layout. While a survivor of a failed run saved its
work, the other machine's next launchers were refused at once, one after the other. Without restarts the same followed a
killed launcher, whatever the token. The loops were then out of step.

**Cause.** A launcher of the next run was taken for a mistake, though its predecessor had just gone.

**Fix.** Once a launcher of the run has gone, a caller with another token, layout or command is left to try again,
unless an attempt with restarts is running. For the
token, the listener says so in its greeting. To keep the failed launcher until all have ended would not cover a killed one.

**Cost.** A launcher that returns with a wrong token or layout between attempts fails only after `--startup-timeout`.

**Test.** `restart.runs.EarlySuccessors`.
