# A parameterized type's array gives other elements through a `bind(c)` procedure

**Open.** It is one of [gfortran's wrong descriptors](fortran-compiler-passes-wrong-elements.md).

**Found by** an independent tester (a model).

**How it shows.** The program passes `sea%depth` to its own `bind(c)` procedure, where a broadcast sends other elements.

**Cause.** gfortran leaves the array's span unset, and such a procedure multiplies the leftover into its strides.

**Test.** The expected failure `known.fortran-parameterized-array-through-bind-c`.
