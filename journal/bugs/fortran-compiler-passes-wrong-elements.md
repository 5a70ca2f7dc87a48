# gfortran gives a procedure other elements than the argument names

**Open.** These are bugs of gfortran 12 to 15. [Programs without Landfall](../fortran-arguments.md#what-stays) show them.

**Found by** an independent tester (a model), who compared each call with a plain assignment.

**How it shows** A call moves other elements, with status 0, if it is given:

- A section of an array component of deferred length, such as `c%tracers(2:3)`.
- A section of such an array of the main program, such as `names(2:3)`.
- `cells%salt` or `z%re` through the program's own `class(*)` dummy.
- `b(2)%cells%salt`, or the component of a polymorphic array, through the program's own `bind(c)` procedure.

**Cause** The descriptor has a wrong address or stride, and is that of a sound array. So Landfall cannot refuse it.

**Test** The expected failure `known.fortran-compiler-passes-wrong-elements`. It fails outright if a form is wrong only through Landfall.

`known.fortran-errs-without-landfall` shows the stale copy, the section of strings and the parameterized type in a standard program that has no Landfall.
