# A broadcast of a parameterized type's array moved wrong data, and can be refused

**Open.** Only the needless refusal. The wrong data is fixed.

**Found by** an independent tester (a model), part: applications.

**How it showed** `lf_broadcast` of `sea%depth` gave `stat` 0, and only the first element arrived, if freed memory had held -99. With 100 the
call was refused. 0.4.0 gave wrong data for both.

**Cause** gfortran 12 leaves the unit of the strides unset in such a component. [The earlier fix](fortran-wide-string-and-length-type-lose-data.md)
believes a negative one whose last element is mapped.

**Fix** That is refused, as a large positive one is. The section `sea%depth(:)` has a true descriptor.

**Tried and failed** In thought only: taking such an array for dense. A pointer to a component has the same descriptor with a true unit, which
is negative if it has come in reverse through a `bind(c)` procedure. Its neighbours would be overwritten.

**Cost** That reversed pointer is now refused, as the forward one was.

**Test** `fortran.unset_span`. The expected failure is `known.fortran-array-of-parameterized-type-is-refused`.
