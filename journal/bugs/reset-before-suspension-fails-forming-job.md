# A reset between launchers just before a suspension failed a forming job on waking

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** The launchers' connection was down for under 1 s, in which the whole job was suspended for 7 s. On waking:
"start-up failed: lost node 1".

**Cause.** The wait for a lost connection's successor passed during the suspension.

**Fix.** It is [put off with the other deadlines](suspension-during-join-fails-job.md).

**Cost.** A launcher that is paused alone reports a lost node later, by the length of its pause.

**Test.** `launch.rendezvous.Suspensions`, `test_just_after_a_reset_lose_no_node`.
