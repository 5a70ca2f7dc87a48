# Named arrays: a restore on other ranks

**Problem.** A piece was one rank's unnamed bytes, so a run was tied to its number of ranks. It could not use a smaller allocation, nor go on without a lost machine.

## Where the cells move

| Option | Verdict |
|---|---|
| One global file for each array, which ranks read by box | Only for the disk, and many small reads on a shared file system. Not built. |
| Readers put cells straight into the program's arrays | One copy fewer. But an error would leave them half filled, and the checkpoint would still have the old pieces, with one copy of some. Not built. |
| **Readers send cells to the new owners, which seal new pieces** | Chosen. From there on it is an ordinary checkpoint and an ordinary restore, so holders, writers and P8 need to know nothing of boxes. |

The cells pass through the two areas of the next checkpoint, since [new pages cost more than copies](restart.md#what-a-restore-does). Where no box has changed, one more vote is all that names cost a restore.

## Smaller choices

| Choice | Why |
|---|---|
| Margins are never restored, even on the same boxes. | A program that relied on them would pass every test, and go wrong at its first smaller job. |
| A restore must pass every saved name. | It makes the new pieces from what it is given, so a name that was left out would be gone for a second restore. |
| Each checkpoint compares the arrays that have no decomposition. | Otherwise a value that differs by rank would become rank 0's in silence. The hash rides on a vote that is there anyway. |
| A decomposition spans the world. | Each rank then has all new boxes already. Requests for boxes would need a dense all-to-all, or a table of ranks times arrays. |
| An array's checksums are the piece's running one, before and after it. | They cost no second pass. |
| A job with names claims a folder of any size, and is refused only by the pieces. | The record does not say whether arrays have names, and the writer reads no piece. The refusal adds a claim, and changes no checkpoint. |

An independent tester (a model) let three ranks begin files after the last checkpoint, killed them, and went on with two. The third file kept the lost steps, with status 0.
The checkpoint cannot know of that. So such a rank first leaves a mark for its run and size, and rank 0 of a smaller job refuses to go on. To cut the files back, it would need a list of them all.

## Tables

A restore took maxima of tables by rank, 1 KiB a vote: 76 votes in turn at 4,096 ranks. A large allreduce would send every rank's whole table. But each rank sets only a few entries.
So the ranks vote on how many, rank 0 gathers them, and it broadcasts the table. A table of zeroes, as of missing pieces after a killed rank, ends at the vote.
By count, that restore now takes 9 steps for its tables at any size from there up, or 4 if no piece is missing. It has not been timed on many machines.
