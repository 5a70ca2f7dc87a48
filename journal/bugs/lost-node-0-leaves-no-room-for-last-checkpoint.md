# A lost node 0 leaves no room for the last checkpoint

**Found by** an independent tester (a model).

**How it showed.** With room for three, node 0 was lost while the disk was behind. The survivors held all of step 40, but found the disk full, and it kept step 20.

**Cause.** Only node 0 removed the parts of the checkpoint that was given up.

**Fix.** A node that has waited 10 s for room at the end removes by itself. It first marks an incomplete checkpoint as `abandoned`, and node 0 never reports one with that mark. A stand-in likewise removes the lost node's half-written part.

**That campaign then found two more.** A lost node's draft stayed in a whole checkpoint, so that no later one fitted: the next job now removes it. And other nodes began the next checkpoint just as a stand-in needed the room: they now wait longer.

**Cost.** Such an end takes 10 s longer. An end whose checkpoint cannot be finished takes 1 s longer, or 15 s if the job ended in the last vote of a checkpoint.

**Test.** `restart.disk.tight_simulator`, which now loses nodes too.
