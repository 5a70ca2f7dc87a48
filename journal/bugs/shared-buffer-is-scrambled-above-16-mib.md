# One array as both buffers of a large MPI call was scrambled

**Found by** an independent tester (a model).

**How it showed.** A preloaded transpose passed one array as both buffers, which MPI forbids. It was right up to 16 MiB. Above that it succeeded with half of its values wrong.

**Cause.** A single step packs what it sends if a block lands there. Rounds did not, so they landed on what was yet to be sent. One member that needs rounds brings all to them, so small members were hit too.

**Fix.** Before rounds, a member packs its whole send side if the hull of a received block meets that of a sent one. A block that stays where it is does not count, as in a gather in place.

**Cost.** A lawful call whose sent and received blocks interleave also packs its send side whole. Refusing was no option for the same reason: hulls cannot tell the two apart, and an exact test would walk every element.

**Test.** `mpi.SharedArray`.
