# An heir kept both copies of each piece, and had no memory left for the restore

**Found by** an independent tester (a model).

**How it showed.** A spare took the pieces of three leavers. Every restore then gave `out_of_memory`.

**Cause.** The ledger kept whatever it was sent.

**Fix.** It keeps one copy of a piece, and frees the others.

**Not mended.** An heir cannot know how much memory the program needs. One that takes the pieces of many nodes may still leave too little.

**Cost.** If that one copy is damaged before the restore, no other stands in.

**Test.** `restart.room.SoleHeirs`.
