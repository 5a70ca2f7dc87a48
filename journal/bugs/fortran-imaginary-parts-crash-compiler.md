# gfortran 12 crashes on `z%im` in a collective or plan

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** An internal compiler error for `z%im`, `z(:)%im` or `z(2:4)%im` in `lf_alltoall`, `lf_allreduce`, `lf_get` and the plans.
`z%re` compiles. 0.4.0 compiled a plan on it, which would now be refused as any component is.

**Cause** A fault of the compiler, apparently for dummies of assumed rank. It was not traced further.

**Open.** No fix was tried. Nothing wrong can run, since nothing is compiled.

**Test** `known.fortran-imaginary-parts-crash-compiler`.
