# Programs found MPI calls that only the preload had

**Found by** an independent tester (a model), part: reports.

**How it showed.** Under Open MPI, a program that probes for `MPI_Isend_c` by weak symbol received 0
for 42 and exited with 0. mpi4py 4 raised `MPI_ERR_UNSUPPORTED_OPERATION` from plain sends.

**Cause.** One library serves every MPI, so it exports the calls of all. One that the program's MPI
lacked returned an error, past the error handler.

**Fix.** Once an MPI is loaded, the library withdraws those names from its symbol table, and gives
the references that are bound already what they would have got without it. It learns of a load
through `__gmon_start__`, which every object calls before its constructors, and at the latest at the
first MPI call. A missing call that is reached all the same now runs the handler.

**Tried and failed.** Neither of these was built. Imitating the missing calls leaves programs with
another view of their MPI, and `MPI_Isendrecv` cannot be imitated. An IFUNC that resolves to null is
called before the preload is relocated if another library binds eagerly.

**Cost.** About 150 lines that read ELF tables, and one hash lookup in each loaded object at every
`dlopen` until an MPI is there. Where the system forbids `mprotect` on those pages, the names stay,
and using one is a loud error.

**Test.** `found_calls.program` and `found_calls.plugin`, under both MPIs. A script with mpi4py on
Open MPI 5 was run by hand, and gives the same with and without the preload.
