# Ranks that were joining learnt of a killed launcher after more than 5 s

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it showed.** Without restarts, their error came after 5.05 s.

**Cause.** [An earlier fix](short-reset-before-join-fails-plain-job.md) let a gather wait for a lost connection's successor
for the silence limit and 2 s, which is all of the 5 s.

**Fix.** It waits for 1.5 silence limits. A cut of 2 s and the keep-alive that finds the reset after it take at most 4 s.

**Cost.** A `Job` that is forming fails once its launchers have been apart for 4.5 s, not 5.

**Test.** `launch.KilledLauncher`.
