# A dead link ends the job while all ranks compute, over a vote that had arrived

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it shows.** A link dies one way while a rank is late for a barrier. The barrier succeeds everywhere, and the link
is back before the next call, but the job has ended.

**Cause**, by reading. The late node's vote arrives, and its acknowledgment is lost. The sender cannot tell that from a
lost vote, so the link counts as needed.

**Left to try.** The receiver could say by way of other nodes that it has decided the step.

**Test.** `known.unacknowledged-vote-of-finished-step-ends-job`, which is expected to fail.
