# A TCP reset while launchers wait for a late node fails the job

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it shows.** Without restarts, a firewall answers with resets for 1.6 s before the last launcher has joined. The job
fails after `--startup-timeout`. If that launcher comes after the cut, 0.4.0 passed.

**Cause.** Node 0's keep-alive draws the reset, and it forgets the guest, whose idle end sees nothing.
[The fix for a running job](short-reset-before-join-fails-plain-job.md) begins only with the start.

**Left to try.** Keep-alives on the guest from its admission, and its ticket to know it again.

**Test.** `known.reset-while-waiting-for-late-node-fails-job`, which is expected to fail.
