# A forked child lacks what an older fork handler stored to the statics

**Open.**

**Found by** an independent tester (a model), part: clients.

**How it showed** A library that was initialized before `liblandfall_shmem` stored to a static of the executable
in its `pthread_atfork` prepare handler. The child had the value from before.

**Cause** The child's copy is taken in a prepare handler, and older ones run later.

**Tried and failed** Both in thought only. If the child took the copy, it would race with the parent's older
handlers, which also run before the library's could make the parent wait. Linking with `-z initfirst` would
register first, but would run the library's constructors before those of the C++ runtime, and not help after
`dlopen`.

**Test** The expected failure `known.shmem-child-misses-stores-of-fork-handler`.
