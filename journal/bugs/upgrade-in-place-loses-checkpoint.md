# After an upgrade in place, a restarted job began at step 0

**Found by** an independent tester (a model), part: leads.

**How it showed** A program on the library of 0.3.0 ran under the launcher of 0.4.0. After an upgrade and a
killed rank, the launcher printed "from step 200", and the restore found nothing.

**Cause** The launcher dropped the old library's notice of joining in silence, so the checkpoint had no owner,
and the new Job passed for a later one.

**Fix** Launcher and library refuse each other's version at start-up, in both directions: the launcher's
stands on its board, where older ones left zeroes. A checkpoint of a Job that has not joined fails the job.

**Cost** An upgrade in place under a running launcher fails the job at its next restart, with an error that
names the versions.

**Test** `restart.versions.Versions`: `test_a_launcher_refuses_another_library` and
`test_a_library_refuses_an_older_launcher`.
