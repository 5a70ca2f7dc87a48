# A unit test's stopped child died of SIGHUP

**Found by** a model that ran the tests as a background job. `unit.Waiting.EndsOnWakingIfItsDeadlinePassedDuringAStop` failed twice.

**Cause.** The child's wait status was 1, which is SIGHUP and not its exit with 1. The sender was not found; the child runs no code that
raises it. It did not show in 100 runs in the foreground.

**Wrong guess.** That the child was stopped before it had begun to wait. That race was real too, and the test now waits for its sleep.

**Fix.** The child ignores SIGHUP. The test's times and its assertion are the same, and the product is untouched.

**Cost.** None to the product.
