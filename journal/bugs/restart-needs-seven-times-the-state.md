# After a restart a node needed up to seven times its state

**Found by** an independent tester (a model).

**How it showed.** The manual asked for four times, or six after an interrupted checkpoint. With 6.5, the first checkpoint after a restart failed.

**Cause.** A restore leaves pieces where they lie. One such piece kept the whole file of the last attempt, with copies that were now needless.

**Fix.** The launcher frees those as the restore is confirmed. It does so on other threads, so the next checkpoint's first request waits for them.

**Cost.** That wait, at a few GiB a second.

**Test.** `restart.room.Survivors`.
