# A communicator could get its parent's team

**Found by** an independent tester (a model), part: clients.

**How it showed.** With ranks 1 to 3 split from the world, and 2 and 3 split from those, an
allgather succeeded with the other communicator's blocks, or an assertion failed.

**Cause.** A child's name was `hash_of(name, number)`, the very step by which `Team::subset` adds a
member to a name.

**Fix.** A child's name hashes in a constant as well.

**Cost.** None.

**Test.** `Communicators.EachWithoutTheFirstMemberOfItsParent`.
