# Another user's calls kept checkpoints off the disk

**Found by** an independent tester (a model).

**How it showed.** While three processes of another user called a writer's socket in a loop, it served no rank.

**Cause.** The writer accepted calls until none waited, with its lock held.

**Fix.** It accepts no more than the listener can hold, and before it takes the lock. The server for MPI had the same loop, and now returns after each call.

**Cost.** None.

**Test.** `unit.Strangers.CannotKeepAListenerFromItsOwnUser` and `CannotKeepTheServerOfMpiFromItsRanks`.
