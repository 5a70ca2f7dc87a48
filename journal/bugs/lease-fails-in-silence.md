# A lease that could not be written was not reported

**Found by** a developer (a model), by reading.

**How it showed.** On a disk that refuses writes, the lease stood still without a word until the next checkpoint. Where locks do not reach, another job could take the folder meanwhile.

**Cause.** The writer's thread dropped every error.

**Fix.** It prints the first. A missing file is no error, since a release renames it.

**Cost.** None.

**Test.** `restart.owners.LateClaims`, the lease's test.
