# A checkpoint is confirmed over output that an unsynchronized `std::cout` has lost

**Open.**

**Found by** an independent tester (a model).

**How it shows.** After `sync_with_stdio(false)`, a write meets a full disk, and the stream drops all later output. A checkpoint succeeds once there is room, so no restart repeats those lines.

**Cause.** Only the stream's state tells of the loss, and programs also set that to mute it. What libgfortran has dropped is not seen either.

**Test.** The expected failure `known.checkpoint-passes-bad-cout`.
