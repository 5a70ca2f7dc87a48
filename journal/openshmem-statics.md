# OpenSHMEM's static variables

Peers reach only the heap's file, so `shmem_init` copies the executable's variables there and maps
them back at their old addresses. The first version had five faults, each found by a small program.

| Fault | Cause | Now |
|---|---|---|
| A collective on a static array missed earlier puts, and lost later ones | It was given the program's address, which the library took for ordinary memory and copied | It gets the heap's address. A sum, minimum or maximum copies between two named barriers, and a team's broadcast ends with one. |
| A 512 MiB array that was hardly touched kept 4 PEs from starting in 1 GiB | The whole heap is reserved at start-up | The variables take a sparse first part of it |
| valgrind stopped in `shmem_init` | It refuses `mremap` with an old size of 0 | `mmap` of the heap's file |
| Core files lacked the variables | The duplicate inherited `MADV_DONTDUMP` | The new mapping does not |
| After `MPI_Init` they stayed private | Another thread's store between the copy and the mapping would be lost | Such a store waits |

## Sparse, or private when too large

Leaving variables private when they do not fit was the smaller change. But it ties a program's
correctness to the machine, and still reserves untouched arrays wherever there is room. Sparse pages
behave as the executable's own did. Their trap is that reading a hole in shared memory fills it, so
a fork's snapshot and a second `shmem_init` skip holes with `SEEK_DATA`.

## Other threads

| Option | Verdict |
|---|---|
| Move as the library loads, before most threads | The heap's file does not exist yet, and a second job must move them again |
| Stop each thread with a signal | Interrupts the system calls of threads that never touch a variable |
| `SIGSTOP` from a helper that shares the address space | Shells and launchers see the stop |
| `userfaultfd` | Containers often forbid it |
| Make 2 MiB at a time read-only, and retry faults in a `SIGSEGV` handler | Chosen, and the only one built |

A thread that blocks `SIGSEGV` would die of such a fault, so the variables stay private then. The
threads of Open MPI 4.1 and 5.0 and of MPICH 4.0 do not block it.

## ThreadSanitizer

A program built with it, on a library built without, got two reports. One was a race in the stop
token of the watcher thread, whose atomics it could not see; a mutex and a condition variable replace
it. The other was the progress thread, which had ended but was never joined; `leave` now joins it.
