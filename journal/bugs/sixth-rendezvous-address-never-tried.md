# The sixth address of the rendezvous name was never tried

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** With five silent addresses before the right one, a launcher said "cannot reach node 0" at
the deadline.

**Cause.** Each address gets 1.2 s, but the whole call was begun afresh after 5 s, or after about 3 s with
`--max-restarts`.

**Fix.** Both limits count from when the call went to its latest address.

**Cost.** None.

**Test.** `launch.rendezvous.Names`, `test_with_many_addresses_are_tried_to_the_last`, with and without
restarts.
