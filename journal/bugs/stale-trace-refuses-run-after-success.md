# A trace on a read-only disk refused the run after a success

**Open in part.**

**Found by** an independent tester (a model).

**How it showed.** One `/var/tmp` turned read-only, and the job succeeded. After the repair, the next run with that id failed with `this run has had a checkpoint and does not begin afresh`.

**Cause.** The launcher removed its trace from `/dev/shm`, and could not remove the copy. Its successor read that, as after a reboot.

**Fix.** A note whose copy cannot be removed stays in `/dev/shm`, and says that it was removed.

**What is left.** If the machine is also rebooted, the next run with that id is still refused once. Its launchers see just what they would if all had crashed during the run, and only this disk had lasted.
The others could tell them apart only by keeping their traces after every success, [which pile up](notes-pile-up.md).

**Cost.** Two small files stay in `/dev/shm` until the next run.

**Test.** `restart.traces.Crashes`: `test_of_a_disk_leave_the_id_free_after_a_success`. What is left is `test_known_issue_not_if_a_reboot_follows`.
