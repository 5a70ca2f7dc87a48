# On sshfs, a job restored another job's state

**Found by** an independent tester (a model).

**How it showed.** Two members were given one folder. The second waited for the first, restored its finished run, and printed its result with status 0.

**Cause.** sshfs repeats the listing of a folder for 20 s, and only removals had distrusted it. So the claim saw no checkpoint, and compared no owner. The restore then saw one.

**Fix.** On a FUSE file system, every listing first sets the folder's time of access, which drops that cache and needs no room. A restore also checks the owner of what it has found, since a paused job can make its first checkpoint during the claim on any file system.

**Cost.** Two more round trips for each listing there. sshfs also sets the listed folder's time of modification. At first it did so for the user's files beside it too, as a tester (a model) found.

**Another user's folder** needed [a second fix](cached-listing-stays-in-colleagues-folder.md).

**Test.** `restart.file_systems.Sshfs` and `restart.disk_faults.Claims`.
