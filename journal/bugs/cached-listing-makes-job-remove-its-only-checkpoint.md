# A cached listing makes a job remove its only checkpoint

**Found by** an independent tester (a model).

**How it showed.** On sshfs, node 0 did not see a slower node's part. `wait_for_disk` was false without a message. Node 0 then removed the whole checkpoint as abandoned, and after a kill the next run began at step 0.

**Cause.** One listing decided whether a file existed, and sshfs keeps listings for 20 s.

**Fix.** A file that a listing lacks is opened by its name. Before node 0 gives a checkpoint up, it also makes and removes a file in its folder, which ends a cached listing, and tries once more to finish it. `wait_for_disk` says so if parts stay unseen.

**Ruled out on paper.** To keep every incomplete checkpoint until a newer one is whole would need room for four.

**Cost.** One more `open` for each look, and an empty file for each removal.

**Test.** `restart.disk_room.Errors`. It has a preloaded library that hides names. The tester's script passes on real sshfs. NFS was not tried.
