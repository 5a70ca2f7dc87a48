# Without a launcher, an unnamed program that sets its folder itself cannot checkpoint beside a pipe

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** It gets `mismatch`, and is told to take a name, though it reads nothing. 0.5.0 let it go on.

**Cause.** [The watch of its input](folder-set-in-main-refuses-checkpoints.md) begins only if a launcher's variable or the folder's is set before `main`.

**Test.** `known.folder-set-in-main-is-refused-without-launcher`.
