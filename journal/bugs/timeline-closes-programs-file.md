# A second job's timeline closed one of the program's files, and took its output

**Found by** an independent tester (a model), part: applications.

**How it showed.** A program closed all descriptors between two jobs, and opened its outputs. One stayed empty, and its text was in the
timeline. 0.4.0 did not have it.

**Cause.** [The descriptor that outlasts a job](late-spawned-job-erases-timeline.md) was closed by its number when the next job began.

**Fix.** It is marked by `F_SETSIG`, and closed only if it still has the mark. The file's identity would not do, since the next job's own
descriptor of it may get that number.

**Cost.** None.

**Test.** `fit.timeline.Records` (`test_nothing_at_the_cost_of_a_file_that_was_opened_between_two_jobs`).
