# The listing passed a folder that it could not read

**Found by** an independent tester (a model).

**How it showed.** For a job's folder that was closed to the user, it printed "holds no checkpoints" and exited with 0.

**Cause.** The search for jobs skipped every closed folder, for the sake of `lost+found`.

**Fix.** It skips only that name. The listing names any other, goes on, and exits with 2.

**Cost.** None.

**Test.** `restart.owners.Copies`, `test_the_listing_fails_a_folder_that_it_may_not_read`.
