# After more restarts than `--max-restarts`, a program went on from a destructor that had failed to leave

**Found by** reading the code. Progress gives restarts back, but the launcher still told a `Job`'s destructor that none was left once the run's total had reached the limit.
The program then did what follows its job, and did it again in the next attempt.

**Fix.** The launcher answers by the same count that decides the restart. **Test:** `test_nor_once_progress_has_given_its_restart_back` in `tests/restart/test_exits.py`.
