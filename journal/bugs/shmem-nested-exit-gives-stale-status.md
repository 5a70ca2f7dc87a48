# After two nested calls of `exit`, handlers of `on_exit` got an earlier status

**Found by** an independent tester (a model), as a lead, part: the latest OpenSHMEM fixes. 0.4.0 does not have it.

**How it showed.** During `shmem_global_exit`, two handlers called `exit`. Later ones got the status of the first of them.

**Cause.** The [handler that runs the others](shmem-exit-from-other-thread-cuts-handlers-silently.md) notes the status, and lay on the list
only twice. A third `exit` went past it.

**Fix.** A nested call puts it back on the list.

**Cost.** None.

**Test.** `shmem.on_exit_gets_the_latest_status`.
