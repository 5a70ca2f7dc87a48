# A Fortran plan keeps the copy that a program's own procedure got of a component

**Open in 0.4.1.** For a copy on the stack, which gfortran makes of a small array of constant size. One from `malloc` is refused as a rule.

**Found by** a model that read gfortran's source for another fix.

**How it shows** `call prepare(cells%salt)`, where `prepare` plans on its `target` dummy. Each step sends the values of that
moment, or whatever took their place, with status 0.

**Cause** gfortran copies such a section for every dummy that is no pointer, though the standard keeps pointers to a `target`
dummy of assumed shape valid. A plain `p => dummy` in `prepare` dangles too.

**Fix, in part** A plan's first `lf_plan_release` or `lf_plan_start` looks whether [its arrays have been
freed](fortran-checkpoint-saves-freed-expression.md), and if so refuses that call and all later ones. That is never true of a
living variable. It misses a copy whose block the program has got again, and a plan that `prepare` itself has used.

**Cost** Once for each plan, two system calls and up to 64 calls each of `malloc` and `free`. A lock and a look-up in each start.

**Why no full fix is possible** The copy is made in the program's own call. `prepare` is compiled without knowing its callers, and
describes the dummy to the plan as a dense array that counts from 1, in memory from `malloc` or on a caller's stack. A healthy
program's allocatable or local array arrives the same. They differ only after `prepare` has returned, and then only in what the caller's
compiled code will do with those bytes. A copy in the frame of a caller that is still running is mapped, is not free, and holds
the values that it had: so does a healthy array that the program has not changed. The original's address is never passed to
`prepare`, so the plan cannot use that instead. And to refuse every dummy would end all programs that plan in a procedure.

**Test** `fortran.plans_on_copies`, and `fortran.plans` for the healthy forms. What is left is `known.fortran-plan-in-procedure-keeps-copy-of-component`, which is expected to fail.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). A plan takes only memory from `lf_allocate`, or `lf_bytes`, so every copy is refused as the plan is made. `fortran.plans_on_copies` tests it.
