# A TCP reset while launchers wait for a late node fails the job

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it showed.** Without restarts, a firewall answers with resets for 1.6 s before the last launcher has joined. The job
fails after `--startup-timeout`. If that launcher comes after the cut, 0.4.0 passed.

**Cause.** Node 0's keep-alive draws the reset, and it forgets the guest, whose idle end sees nothing.
[The fix for a running job](short-reset-before-join-fails-plain-job.md) begins only with the start.

**Fix.** A guest's connection has keep-alives from the moment that it is made, so the guest learns of the reset and
calls again. Its ticket now precedes the join. Node 0 knows it by that if only the guest's end was reset, and sends the
start again if that was lost.

**Cost.** A keep-alive every 2 s from each guest that waits for the start. The launchers' protocol changes, as the ticket
comes first.

**Test.** `network.LateNode`.
