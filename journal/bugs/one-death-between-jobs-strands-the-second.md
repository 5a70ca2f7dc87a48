# One rank's death between two named jobs keeps the second from their folder

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** The next run skips the first job, and the second is refused: "job 'first' has not finished".

**Cause.** A survivor fails to join the second job, and its exit marks the first as failed.

**Test.** `known.one-death-between-jobs-strands-the-second`.
