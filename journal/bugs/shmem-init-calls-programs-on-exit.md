# `shmem_init` called the program's own function named `on_exit`

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes. 0.4.0 has it too.

**How it showed.** An ISO C program named its exit handler `on_exit`, and loaded an OpenSHMEM plugin. The handler ran during `shmem_init`.

**Cause.** The linker exports such a function, since the C library has the name too. The library took the first definition of all.

**Fix.** It takes the C library's, and redirects references to `on_exit` only if they lead there.

**Cost.** Wrappers of `on_exit` that come after `liblandfall_shmem` are passed over.

**Test.** `shmem.a_program_may_name_a_function_on_exit`.
