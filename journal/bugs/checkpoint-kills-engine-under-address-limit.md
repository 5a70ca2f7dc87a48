# Under `ulimit -v`, a checkpoint kills the engine

**Open.** **Found by** an independent tester (a model).

**How it shows.** Ranks that need 160 MiB each run under a limit of 1 GiB. They get "the engine died", and not `out_of_memory`.

**Cause.** Lanes map the pieces of all ranks of their node, and throw. No fix was tried.

**Test.** `known.checkpoint-kills-engine-under-address-limit`.
