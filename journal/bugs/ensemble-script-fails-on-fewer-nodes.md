# The manual's script for ensembles failed once the job had shrunk

**Found by** an independent tester (a model).

**How it showed.** After a loss under `--min-nodes`, ranks ran different members, or a finished one again.

**Cause.** The script compared a finished member's marks with the job's present size.

**Fix.** Each mark names the size at which it was made, and a member is skipped if the marks of any size are all there.

**Cost.** None.

**Test.** `restart.sizes.Ensembles` takes the script from the manual.
