# A Fortran type with an unset part is refused as if it had a pointer

**Open in 0.4.1.** [The refusal of pointer components](pointer-component-loses-its-data.md) causes it. That stays, since
lost data is worse than an error that names its remedy.

**Found by** a model that worked on that fix, with a sweep over healthy programs.

**How it showed** A local variable with a partly filled list got `LF_INVALID_ARGUMENT` from `lf_broadcast`. Of
204 such variables, with lists of 8 to 1,000 reals, each made right after one of six kinds of call, 128 held a
descriptor.

**Cause** The unset part holds the dead frames of earlier calls, with their arguments' descriptors. Those are
true ones, field for field. The type does not help: one with a pointer to an array compiles to the same code as
one with eight integers.

**Tried and failed** Passing a variable that also holds a return address. That was built, and left 15 of the
204. But the fields of a null pointer are unset too, so a local variable with one null and one associated pointer
passed, and `fortran.pointing_types` failed. Counting addresses on the stack as well gained nothing. Looking at no
value, and asking the caller instead, [was withdrawn](pointer-component-loses-its-data.md).

**Why no fix is possible** Take a type with a pointer to an array, and one with integers in its place that are unset and hold
that descriptor. The library gets the same bytes and the same run-time type, but for a hash of the name. The compiler's own
assignment, which [shows the strings of a parameterized type](fortran-wide-string-and-length-type-lose-data.md), copies both as they
are. So both are refused or neither. To save and restore what the descriptor points at would serve the first, but in the second
would overwrite an array that the program never named.

**Cost** Programs must set all of such a variable.

**Test** The expected failure `known.fortran-unset-component-taken-for-pointer`.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). Nothing looks at the contents of a variable. `fortran.padded_types` shows that under Valgrind.
