# After an upgrade, a job with piped input was told that its checkpoint is another's

**Found by** an independent tester (a model).

**How it showed.** `mpirun ./model < input` had saved with the last release. The same line then got "belongs to another job", with advice to begin afresh.

**Cause.** Those records say nothing of a pipe, and that was reported like another input.

**Fix.** The error now names the cause and gives the two steps that resume the run, as does `docs/disk.md`.
To accept any input for such a record would give one member [another's state](member-resumes-from-other-input-under-mpirun.md) again. Only the user knows whose it is.

**Cost.** The unchanged line does not resume. It takes one command, and a name from then on.

**Test.** `restart.owners.Inputs`, which runs the line that the error prints.
