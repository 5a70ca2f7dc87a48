# A checkpoint was confirmed over output that an unsynchronized `std::cout` had lost

**Found by** an independent tester (a model).

**How it showed.** After `sync_with_stdio(false)`, a write met a full disk, and the stream dropped all later output. A checkpoint succeeded once there was room, so no restart repeated those lines.

**Cause.** Only the stream's state told of the loss, and programs also set that to mute it.

**Fix.** From the join on, the stream writes through a buffer of ours, which passes everything on and remembers a failure. To fail on `bad()` alone would have ended programs that mute with it.

**Cost.** One more virtual call for each item that such a stream prints. `std::cout.rdbuf()` is no `std::filebuf` any more.

**What is left.** [A loss before the watch begins.](output-lost-before-join-is-not-seen.md)

**Test.** `restart.dropped.Cxx`.
