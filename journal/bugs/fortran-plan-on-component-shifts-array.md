# A Fortran plan on `cells%salt` moved the caller's array

**Found by** an independent tester (a model), part: bindings.

**How it showed** After a plan or a started transfer on a component of an allocatable or pointer array,
`cells%depth` read the salt, for good.

**Cause** Those procedures were `bind(c)`, so that gfortran would pass no copy. To describe the component to
C, gfortran 12 changes the caller's own descriptor. The callee can neither see nor undo that.

**Fix** No procedure is `bind(c)`. For `cells%salt` gfortran then makes a copy, which a plan refuses.
Started transfers take gfortran's copy: a put stages it at once, and a get, which knows it by its lower bound
of 0, waits for it. Vector subscripts do not compile in a plan or in `lf_array`.

**Tried and failed** Making the plan work. A plain dummy gets a copy, and a pointer or `class(*)` dummy the
address of the first component. Pointer dummies came first, and [refused valid
programs](fortran-plan-on-associate-name-does-not-compile.md). With pointer dummies, the new test showed that an array whose
last bound is -1 was taken for one of assumed size; sizes now come from the extents. `lbound` does not show
the copy's bound, so C reads it.

**Cost** Plans on a component of a fixed array, on `cells(1:n)%salt`, or on a pointer to a component worked and
are now refused.

**Test** `fortran.forms_O0` and `fortran.forms_O2` give 25 forms of array to 35 calls each, and compare with a
plain array. `fortran.sections` and `fortran.vector_subscripts_do_not_compile`.
