# A wait behind a long queue of started steps was taken for a deadlock

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** A job started 5,000 small steps and waited for the last. After 10 s it was ended, while the
steps completed one after another.

**Cause.** The detector only sampled whether a step was moving blocks, which a small one hardly ever is. It
never asked whether any had ended since its last vote.

**Fix.** A rank on which a step has been decided since that vote does not stand still.

**Cost.** None.

**Test.** `Deadlock.NotBehindAQueueOfStartedSteps` in `tests/system/`.
