# A member without a name of its own restores the checkpoint of one that was skipped

**Open.** [No rule can prevent it](../job-names.md#what-no-rule-can-prevent), short of demanding a name for every job.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** Two members differ only in a variable. The first is killed, and the script skips it after the restart. The second gets its state, with status 0.

**Cause.** To the launcher, that looks the same as a restart of the first.

**Test.** The expected failure `known.unnamed-member-takes-skipped-ones-checkpoint`.
