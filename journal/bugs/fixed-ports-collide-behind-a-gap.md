# Under `--port`, a job collided with a later one once an earlier one had left

**Found by** an independent tester (a model).

**How it showed.** Two of four ranks joined two jobs and left the first. A job of all four then failed with "cannot bind UDP port".

**Cause.** `count_taken_ports` stops at the first gap, and only the ranks that know the later job skip past it.

**Open.** No fix was tried.

**Test.** `known.fixed-ports-collide-behind-a-gap`.
