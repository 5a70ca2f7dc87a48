# Launchers that are all killed and started again begin afresh in silence

**Open.**

**Found by** a reviewer (a model). The manual has it as a limit of P8.

**How it shows.** Every launcher is killed after a checkpoint, and started again with the same run id. The restore finds nothing, and gives no error.

**Cause.** Only a live launcher can tell a new one of the run.

**Tried.** With the first checkpoint, the vote record got a hash of the run id and of the network namespace's cookie. A successor that found its own id there failed once, which freed the id.
That worked on real processes. But `restart.runs.Endings` and `Inputs` reuse an id after a kill, and `Beginnings` expects no advice. It is left out until those, and any others, have been reviewed.

**What no rule can cover.** Launchers that all start on other machines, and hear no old one, know exactly what those of a new job know. A reboot also takes the record.

**Test.** `restart.KnownIssues.LaunchersThatAreAllNewBeginAfresh`.
