# A purged file cost a run its disk

**Found by** an independent tester (a model).

**How it showed.** A purge of old files took `claim-*/owner`. The next restart said that a later job had taken over, and wrote nothing more.

**Cause.** Nothing else said whose claim it was.

**Fix.** The lease file, which never grows old, has a copy of the claim.

**Cost.** None.

**Test.** `restart.owners.Restarts`, `test_a_purge_of_old_files_does_not_cost_a_run_its_folder`.
