# On sshfs, listings of a colleague's folder still came from the cache

**Found by** an independent tester (a model).

**How it showed.** Short runs took turns on two machines, in a folder that another user had made. One was told that it was in use. An older checkpoint could be restored too, by the same cause.

**Cause.** [A listing first sets the folder's time of access](cached-listing-gives-other-jobs-state.md), which sshfs allows only to the owner.

**Fix.** If that is refused, the listing makes and removes an empty probe file. It does so only in a folder that has a claim, or in one just below that.

**Tried and failed.** A `chown` that changes nothing, setting both times to now, `fsync`, and an `rmdir` that fails. None drops the cache.

**Cost.** A few more round trips for each listing there. The probe needs the right to write and a free inode, as a claim does.

**Test.** `restart.file_systems.SshfsOfAColleague`.
