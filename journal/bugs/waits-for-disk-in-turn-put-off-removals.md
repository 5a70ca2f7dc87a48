# Old checkpoints piled up while a program waited for the disk after each

**Found by** repeats of the tests under load.

**How it showed.** `test_the_users_files_stay` of `restart.disk_room.Removals` missed the line about a checkpoint that stays, in 25 of 100 runs with 20 at once on two cores.

**Cause.** The writer removed old checkpoints only when no request was waiting. On a busy machine, `checkpoint` and `wait_for_disk` in turn left it no such moment before the end.

**Fix.** It also removes them before it writes a part on request. The same test then passed 100 of 100 runs.

**Cost.** `wait_for_disk` may now include the removal of an old checkpoint.

**Test.** `RemovesOldCheckpointsThoughRequestsLeaveItNoPause` of `restart.disk.drain`, which fails without the fix.
