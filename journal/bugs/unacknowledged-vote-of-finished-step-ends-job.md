# A dead link ended the job while all ranks computed, over a vote that had arrived

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed.** A link died one way while a rank was late for a barrier. The barrier succeeded everywhere, and the link
was back before the next call, but the job had ended.

**Cause.** The late node's vote arrived, and its acknowledgment was lost. The sender could not tell that from a
lost vote, so the link counted as needed.

**Fix.** Each node's proof of life says whether it has waited for a decision for over 1.5 s, and reaches the sender by way
of other nodes. A link that holds only votes of steps which the sender has decided is judged only while its other end
waits so. It is probed all along, so a vote that was really lost gives its error as early as before.

The mark does not name the step, so the link still counted as needed while its other end waited in any other. Now a node whose spent votes have gone unanswered for 1 s also
asks that end, by way of the others. The answer is a Bloom filter of the steps in which it waits (`src/failure/inquiries.cpp`). Without an answer the mark alone decides, so a lost vote is never excused for lack of one.
That leaves the old error where the answer takes over 2 s, and by chance where the other end waits in dozens of steps at once.

A first draft asked about every silent link, with every beat. That doubled the heartbeats, and a job behind ports of 200 kbit/s stood still for 40 s (`choked_return` 85).

The simulator's judge took such lost acknowledgments for a need, and so faulted `long_path` 940000187, whose link is
first needed 10.6 s after it died. It now excuses two ranks that have traded only votes, all of which have arrived.

**Cost.** A heartbeat passes on ages of up to 82 s, not 164. While a node is asked, every engine sends half as many datagrams again.

**Test.** `sim.spent_vote.1` and `sim.spent_vote_beside_wait.1`. Both also demand the error if the link loses the vote itself.
`sim.distant_spent_vote.job_ends` expects what is left on a path of 0.8 s.
