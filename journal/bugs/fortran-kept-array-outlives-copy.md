# An `lf_array` is stale where gfortran leaves a pointer stale

**Open.** One form is a bug of gfortran 12 to 15, and two are invalid Fortran that it accepts.
[Programs without Landfall](../fortran-arguments.md#what-stays) show all three.

**Found by** the project's matrix of array forms, and by reasoning about kept lists.

**How it shows** A checkpoint holds old values, or a restore is lost, with status 0:

- A procedure is given `cells%salt`, and keeps the `lf_array` of its dummy beyond its return.
- `lf_array` is given a function's result that is declared `target`.
- A restore is given the associate name of a vector subscript.

**Cause** gfortran passes a copy, and describes it as it does a variable.

**Test** The expected failure `known.fortran-kept-array-outlives-copy` has all three.

`known.fortran-errs-without-landfall` shows the stale copy, the section of strings and the parameterized type in a standard program that has no Landfall.
