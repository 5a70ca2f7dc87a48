# Protected rows arrived as zeros

**Found by** an independent tester (a model).

**How it showed.** A program filled `send` from its SIGSEGV handler. Where Linux refused `process_vm_readv`, an all-to-all with strides succeeded with 32 MiB of zeros.
Read-only pages of `receive` were overwritten without a signal.

**Cause.** Lanes fell back on `/proc/self/mem`, which ignores `mprotect`. The code counted on a failure there, to leave the page to its owner.

**Fix.** Blocks no longer take that path. They go by the pid, which stops where the owner would get a signal, or else by a thread of the owner.
The library's threads also no longer block SIGBUS, which killed a rank without running its handler.

Touching every row beforehand was rejected, since a page may be protected afterwards.

**Cost.** Under Yama or seccomp, the blocks beyond a step's 12 MiB of copies need that thread, for lanes as they did for neighbours. A lane then waits while that rank is paused.

**Test.** `CopyPaths.RunTheHandlerOfAProtectedPage`, in `system.CopyPaths.*`. The `lent_*` and `no_rights_*` fault scenarios now also have a cut, a stopped node and a paused engine, and the simulator takes both paths.
