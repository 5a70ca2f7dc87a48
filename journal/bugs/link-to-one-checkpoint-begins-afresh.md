# A job began afresh inside a link to one checkpoint

**Found by** an independent tester (a model).

**How it showed.** `--checkpoint-dir latest` began at step 0 without a word. So did a renamed copy.

**Cause.** [The guard](job-begins-afresh-inside-checkpoint.md) looked only at the name.

**Fix.** A folder that holds a checkpoint's record is refused too.

**Cost.** One more `open` for a job that begins afresh.

**Test.** `restart.owners.Members`.
