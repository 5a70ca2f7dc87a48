# A dead link ended the job while all ranks computed, over a vote that had arrived

**Open.** Only where the other end of the link then waits in another step: see below.

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed.** A link died one way while a rank was late for a barrier. The barrier succeeded everywhere, and the link
was back before the next call, but the job had ended.

**Cause.** The late node's vote arrived, and its acknowledgment was lost. The sender could not tell that from a
lost vote, so the link counted as needed.

**Fix.** Each node's proof of life says whether it has waited for a decision for over 1.5 s, and reaches the sender by way
of other nodes. A link that holds only votes of steps which the sender has decided is judged only while its other end
waits so. It is probed all along, so a vote that was really lost gives its error as early as before.

The mark does not name the step. So the link still counts as needed while its other end waits that long for any other
step, such as one of a team with a late member.

Three ways to name it were weighed, and none was built:

- The sender could keep it in mind once the other end has shown no mark since the step. That does nothing where one wait
  follows the other at once.
- Heartbeats could tell when each node's oldest wait began. That doubles their table, and fails beside an older wait.
- The sender could ask about the step by way of other nodes. That is exact, but a new protocol whose round trip must fit
  into the 5 s.

The simulator's judge took such lost acknowledgments for a need, and so faulted `long_path` 940000187, whose link is
first needed 10.6 s after it died. It now excuses two ranks that have traded only votes, all of which have arrived.

**Cost.** A heartbeat passes on ages of up to 82 s, not 164.

**Test.** `sim.spent_vote.1`. `sim.spent_vote_beside_wait.job_ends` expects the failure that is left.
