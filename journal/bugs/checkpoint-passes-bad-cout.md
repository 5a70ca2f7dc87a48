# A checkpoint was confirmed over output that an unsynchronized `std::cout` had lost

**Found by** an independent tester (a model).

**How it showed.** After `sync_with_stdio(false)`, a write met a full disk, and the stream dropped all later output. A checkpoint succeeded once there was room, so no restart repeated those lines.

**Cause.** Only the stream's state told of the loss, and programs also set that to mute it.

**Fix.** From the join on, the stream's buffer has a derived type, which remembers a failure. To fail on `bad()` alone would have ended programs that mute with it.

**Tried and undone.** The first fix put another buffer in front. A tester (a model) showed that it broke a cast to get the descriptor, and missed a program that had kept the old one's address.

**What is left.** [A loss before the watch begins.](output-lost-before-join-is-not-seen.md)

**Cost.** A program that goes on after such an error must clear the stream.

**Test.** `restart.dropped.Cxx`.

**Since then** the watch is gone, and `std::cout` is a log. `restart.registered.Losses` has the same cases for a registered stream.
