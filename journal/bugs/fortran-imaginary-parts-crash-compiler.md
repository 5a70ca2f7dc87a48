# gfortran 12 crashes on `z%im` in a collective or plan

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** An internal compiler error for `z%im`, `z(:)%im` or `z(2:4)%im` in `lf_alltoall`, `lf_allreduce`, `lf_get` and the plans.
`z%re` compiles. 0.4.0 compiled a plan on it, which would now be refused as any component is.

**Cause** A fault of gfortran 12 and 13, which 14 and 15 do not have. It needs no library: any dummy of assumed rank crashes, whatever its
type and intent, unless it is a pointer or its procedure is `bind(c)`.

**Open.** Nothing wrong can run, since nothing is compiled.

**Tried and failed** Nine kinds of dummy, with and without `bind(c)`, under 12 to 15. A pointer would refuse arrays without `target`. A fixed
rank needs a procedure for each pair of ranks and each type. `bind(c)` gives every call another kind of descriptor, and the refusal of the
compiler's copies reads the present one, so it was not built into the module.

**Test** `known.fortran-imaginary-parts-crash-compiler`.
