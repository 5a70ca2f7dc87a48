# A second job took the folder during a restart

**Found by** an independent tester (a model).

**How it showed.** The same line was started by mistake between two attempts. It was not refused, and the live run lost its disk.

**Cause.** Only a writer kept the lease, and each attempt's writer released it.

**Fix.** Once an attempt has failed or its job has left, the launchers renew the lease, on a thread of their own (`restart/folder_keeper.cpp`). A job watches a released lease too, if that run could restart.

**Cost.** A job that follows an unfinished run under `--max-restarts` waits 1 s, or 5 s on another machine, as after a killed one.

**Test.** `restart.owners.Restarts`, `test_a_run_keeps_its_folder_between_attempts`.
