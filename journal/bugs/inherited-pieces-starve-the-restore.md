# An heir kept both copies of each piece, and had no memory left for the restore

**Found by** an independent tester (a model).

**How it showed.** A spare took the pieces of three leavers. Every restore then gave `out_of_memory`.

**Cause.** The ledger kept whatever it was sent. And the restore copied all pieces that other ranks lacked at once, and kept that memory.

**Fix.** It keeps one copy of a piece, and frees the others. A rank passes on one piece at a time, and then frees the copy.

**Not mended.** An heir cannot know how much memory the program needs. One that takes the pieces of many nodes may still leave too little. To refuse them would lose the checkpoint for sure.
It would have to hand them back before the next attempt, which was not tried. `restart.KnownIssues.ASoleHeirBeginsTheNextAttemptWithAllPieces` shows that it does not.

`restart.room.SoleHeirs` then failed in 12 of 29 runs. A piece that stayed in an inherited file came back from the restore under another descriptor, so the rest of that file was never freed.
The launcher now knows inherited files by their inode, as it does the others.

**Cost.** If that one copy is damaged [after the handover](heir-drops-sound-copy-for-its-damaged-one.md), no other stands in. A restore takes one round for each piece that one rank has to pass on.

**Test.** `restart.room.SoleHeirs`.
