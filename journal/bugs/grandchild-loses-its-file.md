# The library's fork handler replaced a file of a rank's grandchild

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** A helper closed what it had inherited, opened a file and forked. The worker's write failed.

**Cause.** The handler that [frees the port](failed-job-blocks-next-job.md) ran again, on a number that had been reused.
No release had this.

**Fix.** A child forgets the handlers once it has run them.

**Cost.** None.

**Test.** `Startup.AGrandchildKeepsTheDescriptorsOfItsParent` in `tests/system/`.
