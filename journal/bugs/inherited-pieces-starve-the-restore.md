# An heir kept both copies of each piece, and had no memory left for the restore

**Found by** an independent tester (a model).

**How it showed.** A spare took the pieces of three leavers. Every restore then gave `out_of_memory`.

**Cause.** The ledger kept whatever it was sent. And the restore copied all pieces that other ranks lacked at once, and kept that memory.

**Fix.** It keeps one copy of a piece, and frees the others. A rank passes on one piece at a time, and then frees the copy.

`restart.room.SoleHeirs` then failed in 12 of 29 runs. A piece that stayed in an inherited file came back from the restore under another descriptor, so the rest of that file was never freed.
The launcher now knows inherited files by their inode, as it does the others.

**Second fix.** One copy of many nodes' pieces may still leave too little. An heir cannot know what the program needs, and to refuse them would lose the checkpoint for sure.
So a piece now remembers the places that held it. Once a plan is agreed, the heir hands each piece back to the members at those places, unless it has one of them itself, and node 0 starts no rank until then.
Every member then holds what its place held before the shutdown.

The heir frees a piece only when all of its places have taken it, so no piece has fewer copies than before. Both ends act only while the attempt runs, so both tell their holdings anew before the next plan,
and the agreement is unchanged. To let the ranks do this would be too late: a program takes its memory before it restores.

**What is left.** An heir keeps the pieces of a member that has no room, or does not answer it for 5 s. Pieces that reach it after an attempt has begun, since others had them too, stay until the restore or the next attempt.
The simulator does not hand back.

**Cost.** If that one copy is damaged [after the handover](heir-drops-sound-copy-for-its-damaged-one.md), no other stands in. A restore takes one round for each piece that one rank has to pass on.
A restart waits for the pieces to cross the launchers' network again, to one member at a time. A spare that replaces the one launcher whose heir it is sends nothing.

**Tests.** `restart.room.SoleHeirs`, `restart.room.BurdenedHeirs` and `restart.room.BurdenedFollowers`.
