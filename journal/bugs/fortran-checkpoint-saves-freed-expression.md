# A Fortran checkpoint saved the freed value of an expression

**Open.** A scalar or a small array of constant size lies on the stack, where it cannot be told from a local variable. The expected
failure is `known.fortran-checkpoint-saves-freed-expression`.

**Found by** a model that read the Fortran module.

**How it showed** `lf_array(2 * u)` or `lf_array(trim(name))` gave a checkpoint of freed memory, and a restore into it, with
status 0. The manual asks for variables, but nothing told the user.

**Cause** gfortran frees the value as soon as `lf_array` returns. Its descriptor is like a variable's.

**Fix** A checkpoint and a restore refuse an array whose memory is unmapped, or which `malloc` hands out when asked for a block
of that size. Neither can be true of a living variable. It catches a misuse as a rule, not for certain: `malloc`
may choose another block.

**Tried and failed** In thought only: `intent(inout)` keeps expressions from compiling, but also `intent(in)` arrays, which the
manual allows. A pointer dummy might keep them out too, but with them every variable without `target`, which works today.

**Cost** A system call and up to eight calls each of `malloc` and `free` for each array.

**Test** `fortran.expressions`. `fortran.copies` has the healthy arrays.
