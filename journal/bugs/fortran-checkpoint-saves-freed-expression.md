# A Fortran checkpoint saved the freed value of an expression

**Open in 0.4.1.** A scalar or a small array of constant size lies on the stack, where it cannot be told from a local variable. The expected
failure is `known.fortran-checkpoint-saves-freed-expression`.

**Found by** a model that read the Fortran module.

**How it showed** `lf_array(2 * u)` or `lf_array(trim(name))` gave a checkpoint of freed memory, and a restore into it, with
status 0. The manual asks for variables, but nothing told the user.

**Cause** gfortran frees the value as soon as `lf_array` returns. Its descriptor is like a variable's.

**Fix** A checkpoint and a restore refuse an array whose memory is unmapped, or which `malloc` hands out when asked for a block
of that size. Neither can be true of a living variable. It catches a misuse as a rule, not for certain: `malloc`
may choose another block.

**Why the rest stays** The compiler would have to keep an expression out, or the call would have to show it.

| Means | Why it fails |
|---|---|
| The descriptor | In the tree dumps of gfortran 12, 14 and 15, that of `2 * u` equals a local array's in every field, and counts from 1. A scalar has only an address. |
| A `pointer, intent(in)` dummy | It would take just what the manual allows. But gfortran 12, 14 and 16 give a `class(*)` pointer only `class(*)` arguments, and typed ones cannot cover a program's own types. |
| `intent(inout)` | It also keeps out `intent(in)` arrays, which the manual allows, and which a procedure that only saves will have. A second procedure for those would be ambiguous, and would take expressions again. |
| A `type(*)` dummy of assumed rank | Only temporaries count from 0 there. But it shows no allocatable component, so those would be lost in silence, and it tells nothing of a scalar. |
| Keeping the value, or its checksum, in `lf_array` | A program may make its list once, and change the variables before each checkpoint. That looks the same as a place that the compiler has reused. |

**Cost** A system call and up to 32 calls each of `malloc` and `free` for each array.

**Test** `fortran.expressions`. `fortran.copies` has the healthy arrays.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). `lf_array` has a pointer dummy, so an expression does not compile, but for [one that gfortran fails to reject](fortran-kept-array-outlives-copy.md). `fortran.forms_O0` and `fortran.forms_O2` test it.
