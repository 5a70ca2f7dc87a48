# An heir kept all pieces in a job of another size, and had no memory to restore

**Found by** an independent tester (a model).

**How it showed.** Four members handed their pieces to a spare, and two returned. With 370 MiB a machine, every restore on three nodes failed with `out_of_memory`.

**Cause.** An heir hands pieces back to the nodes where they belong, and did not if the job's size had changed.

**Fix.** It does so at any size, and drops the copy that is owed to a node which the job no longer has. The pieces then lie as if that node had been killed.

**Cost.** The pieces cross the launchers' network once more before a smaller job starts.

**Test.** `restart.room.SmallerJobs`.
