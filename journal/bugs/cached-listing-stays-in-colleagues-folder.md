# On sshfs, listings of a colleague's folder still come from the cache

**Open.** [The fix for one's own folder](cached-listing-gives-other-jobs-state.md) does not reach it, and no other has been built.

**Found by** an independent tester (a model).

**How it shows.** Short runs take turns on two machines, in a folder that another user has made. One is told that it is in use. An older checkpoint may be restored too, by the same cause. `dir_cache=no` avoids both.

**Cause.** sshfs lets only a folder's owner set its times.

**Test.** The expected failure `known.cached-listing-stays-in-colleagues-folder`.
