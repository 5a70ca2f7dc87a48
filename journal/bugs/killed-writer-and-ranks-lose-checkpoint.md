# A job of one node loses a checkpoint if its writer and then its ranks are killed

**Open.** No fix was tried. The launcher would have to start writers.

**Found by** an independent tester (a model).

**How it shows.** The writer is killed before it has written a confirmed checkpoint, and the ranks before their next call. The launcher warns, and the next run gets the checkpoint before.

**Cause.** [Only ranks replace a writer](writer-lost-near-the-end-drops-last-checkpoint.md), and there is no other node to stand in.

**Test.** The expected failure `known.killed-writer-and-ranks-lose-checkpoint`.
