# A PE that had to exit destroyed its statics under its other threads

**Found by** an independent tester (a model), part: bindings.

**How it showed** The PE died of SIGSEGV, with its streams unflushed, after a peer's `shmem_global_exit(0)` or
death.

**Cause** A PE that learned of the end in a call ran `exit`.

**Fix** It flushes first. It runs `exit` only if every other thread is a library's or
[is idle](shmem-exit-beside-openmp-pool-loses-output.md). Otherwise it ends as a computing PE does.

**Cost** With busy threads, exit handlers do not run, so a static `std::ofstream` is not flushed.

**Test** `shmem.no_exit_handler_runs_under_a_thread`, and `shmem.exit_handlers_run_beside_an_idle_pool` for
the other direction.
