# A member without a name of its own restores the checkpoint of one that was skipped

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** Two members differ only in a variable. The first is killed, and the script skips it after the restart. The second gets its state, with status 0.

**Cause.** To the launcher, that looks the same as a restart of the first.

**Tried and undone.** [Comparing variables and input](../job-names.md#comparing-variables-built-and-taken-out) refused this script, but made sound ones lose their checkpoints.

**Fix.** A job that a script starts [needs a name](../job-names.md), so the first member is refused before it has a checkpoint. One name for both is the script's own mistake.

**Test.** `restart.names.Unnamed`.
