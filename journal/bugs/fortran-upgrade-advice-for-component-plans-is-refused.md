# The changelog advised a Fortran plan that is refused

**Found by** an independent tester (a model), part: clients.

**How it showed** The upgrade table said to plan on `salt(0:) => cells(:)%salt`, which gives `LF_INVALID_ARGUMENT`.

**Cause** The row was older than the fix that refuses every component in a plan.

**Fix** It says to plan on an array of its own, as the manual does.

**Cost** None.

**Test** None for the wording. `fortran.forms_O0` and `fortran.forms_O2` show the refusal.
