# The driver of the fault tests took a slow job for a hang

**Found by** an independent tester (a model), in a run of CI.

**How it showed.** Under ThreadSanitizer, `faults.no_rights_pause_rank_2s` said that a launcher was still there after 25 s. 402 calls had ended in that time.

**Cause.** The test was wrong. A job that is asked to finish first makes the rest of its round of calls, and no promise bounds that time.

**Fix.** Such a job fails the test once any one rank has neither begun nor ended a call for 25 s. A job that has an error, or should end without being asked, has 25 s in all, as before.

**Cost.** None.

**Test.** `faults.driver`.
