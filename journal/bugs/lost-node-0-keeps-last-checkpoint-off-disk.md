# A lost node 0 kept the last checkpoint off a tight disk

**Found by** an independent tester (a model).

**How it showed.** The disk had room for three and a half checkpoints, and was one behind. Node 0 was lost after step 4 was confirmed, and the next run got step 2.

**Cause.** Only node 0 removed anything. So the survivors' parts of step 3 stayed, and the stand-in had no room.

**Fix.** The same as for [a second find of that cause](lost-node-0-leaves-no-room-for-last-checkpoint.md): at the end, a node that has waited 10 s for room removes by itself.

**Cost.** Such an end takes 10 s longer.

**Test.** `restart.disk.tight_simulator`.
