# After an upgrade, a job with piped input was told that its checkpoint is another's

**Found by** an independent tester (a model).

**How it showed.** `mpirun ./model < input` had saved with the last release. The same line then got "belongs to another job", with advice to begin afresh.

**Cause.** Those records say nothing of a pipe, and that was reported like another input.

**Fix.** Such a record is judged by the rule under which it was stored, and the restore says that it could not compare the input. The job's next checkpoint records it.
The first fix only gave a better error, and so still stopped a run that queues itself.

**Cost.** For that one restore, a member with other piped input gets the [stored one's state](member-resumes-from-other-input-under-mpirun.md), as it did in that release. A job that reads its pipe before it joins still needs a name, and the errors give both steps.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
