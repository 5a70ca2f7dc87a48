# `shmem_free` in a destructor after `shmem_global_exit` skipped the other destructors

**Found by** an independent tester (a model), part: clients.

**How it showed** A global that owned a block ended the process, and a global `std::ofstream` lost its output,
with status 0 and no word.

**Cause** The call failed, since the job was over, and a failure inside `exit` ends the process at once.

**Fix** In those handlers, freeing a block, team or context does nothing. Any other call that needs the job
still ends them, since it must not fake success, but the PE says so.

**Cost** None.

**Test** `shmem.exit_handlers_may_release` and `shmem.exit_handlers_cannot_communicate`.
