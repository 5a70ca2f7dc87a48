# A Fortran plan on a function's allocatable result sent freed memory

**Found by** an independent tester (a model), part: clients.

**How it showed** `lf_plan_allgather(team, edge(field), ...)` gave status 0, and each step wrong values.

**Cause** [An earlier fix](fortran-plan-on-associate-name-does-not-compile.md) made `send` `intent(in)`, and knew temporary
arrays by their counting from 0. An allocatable result and an inlined `matmul` count from 1.

**Fix** `send` is `intent(inout)`, as in 0.4.0, so no expression compiles.

**Cost** An `intent(in)` array cannot be a plan's `send`, as in 0.4.0.

**Test** `fortran.planned_expressions_do_not_compile`.
