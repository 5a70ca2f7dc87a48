# Without a launcher, an unnamed program that set its folder itself could not checkpoint beside a pipe

**Found by** an independent tester (a model).

**How it showed.** It got `mismatch`, and was told to take a name, though it read nothing. 0.5.0 let it go on.

**Cause.** [The watch of its input](folder-set-in-main-refuses-checkpoints.md) began only if a launcher's variable or the folder's was set before `main`.

**Fix.** It always begins.

**Cost.** A program without a name whose input is an open pipe takes one inotify instance, as rank 0 did already.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
