# Two plans on the fields of one large array ended a healthy job

**Found by** an independent tester (a model), part: collectives.

**How it showed.** With 25 million elements a field or more, the second `start` took over 5 s, and the peers
blamed a dead link.

**Cause.** To see whether the plans overlap, it listed and sorted every element of both, under the rank's
lock.

**Fix.** Each side is first reduced to a comb: an offset, a width and the common divisor of its strides. Combs
whose teeth miss each other need no list, which covers the fields of an array of structs. Other interleavings,
such as the two colours of a chessboard, are still listed under the lock. They no longer end the job
([slow-hook-or-handler-ends-job](slow-hook-or-handler-ends-job.md)), but hold up the rank's other threads.

**Cost.** None.

**Test.** `unit.Footprint.TellsTwoFieldsApartWithoutListingThem`, and
`unit.Footprint.OverlapsExactlyWhereElementsDo` against a comparison of all pairs.
