# A Fortran scatter in place on a component kept the old value

**Found by** an independent tester (a model), part: bindings.

**How it showed** `lf_scatter(team, cells%salt, cells(me + 1)%salt, root)` returned 0, and nothing had
arrived.

**Cause** `send` had no intent, so gfortran copied its temporary back over the block.

**Fix** `send` is `intent(in)` in every blocking collective.

**Cost** None.

**Test** `fortran.sections`.
