# A large `reallocate_bytes` held back an error

**Found by** an independent tester (a model).

**How it showed.** A peer was killed while a block grew over heap that had been used before. With five ranks of 3 GiB on one core, the survivor had its error after 9 s.

**Cause.** The call moved and zeroed without looking for a fault.

**Fix.** It first does all that leaves the old block unchanged, and looks for a fault every 4 MiB. Then the ranks vote. A first draft had no such vote, so the call would have failed on a slow rank and succeeded on a quick one.

What follows the vote writes over the old place, and must run to its end: an error promises the block as it was, and undoing a move takes as long as the move. The call is committed by then, like a restore in its last copy.
An independent tester (a model) objected that the block takes the lowest place even where one apart is free. That stretch put off an error by 0.9 s with five ranks of 2 GiB. A higher place could leave a tight heap without room later.

**Cost.** One more vote in each resize.

**Test.** `LongCopies.TheZeroesOfAGrowingBlockEndWithTheJob`, in `system.LongCopies.EndWithTheJob`.
