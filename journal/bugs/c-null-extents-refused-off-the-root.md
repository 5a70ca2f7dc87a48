# `lf_run` refused null extents on a side that only the root uses

**Found by** the project itself, which knew it as a limit.

**How it showed** In a gather or scatter whose root alone knew its array's extents, the other members got
`LF_INVALID_ARGUMENT`, and the root waited for them.

**Cause** The C binding checked both sides' shapes before it knew which were used.

**Fix** It reads neither layout nor shape of a side that the member does not use.

**Cost** None.

**Test** `c.root_only_arrays`.
