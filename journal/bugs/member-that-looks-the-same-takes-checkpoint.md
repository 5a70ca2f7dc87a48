# A member that is started like a skipped one restores its checkpoint

**Open.** [No rule can prevent it](../job-names.md#what-no-rule-can-prevent), short of demanding a name for every job.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** Two members have one name, or have none and differ only in a file that the program opens. The first is killed, and the script skips it after the restart. The second gets its state, with status 0.

**Cause.** To the launcher, that looks the same as a restart of the first.

**Test.** The expected failure `known.member-that-looks-the-same-takes-checkpoint`.
