# A backup resumed from another job's state

**Found by** an independent tester (a model).

**How it showed.** A backup of `./a 1` was unpacked over a folder that `./a 1000` had used. `./a 1` printed 60040 for 80, with status 0.

**Cause.** The owner was read from the newest claim, which the backup had replaced.

**Fix.** `find_owner` in `disk/owners.cpp` asks every checkpoint's record. A folder is refused if those disagree, or if a checkpoint's claim has another id, which also catches two runs of one name. The listing and `--resume-as` ask the same function, and an adoption lists the checkpoints that it covers.

**Cost.** A claim reads each record once.

**Test.** `restart.owners.Copies`, `test_a_backup_over_another_jobs_folder_is_refused` and the next.
