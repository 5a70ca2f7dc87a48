# Without a free inode, a failed run stayed "finished"

**Found by** an independent tester (a model).

**How it showed.** At a quota of files, the model could not create its result and exited with 1. The same line was then refused.

**Cause.** The mark is made by a rename, but was taken back by making a file.

**Fix.** If there is no room for that file, the mark is renamed back. Such a disk cannot hold the files that await the ranks either, so a rank that is killed there without `landfall run` still leaves the mark. The job says so.

**Cost.** None.

**Test.** `restart.ends.FailingDisks`.
