# A parted `std::cout` can lose output without becoming bad

**Found by** an independent tester (a model).

**How it shows.** `cout << in.rdbuf()` meets a full disk, and the checkpoint is confirmed. So it is for an `ostreambuf_iterator`, or a second stream on that buffer.

**Cause.** A failure counts only while the stream is `bad()`, since `clear()` must be able to excuse it.

**Why the state cannot decide it.** `cout << text; cout.clear()` and `cout << in.rdbuf()` leave the same stream and buffer behind. The second sets no bit at all once a character has gone in, and `clear()` calls nothing of the buffer.
The first program has dealt with its error, and the second has not. To refuse both ends sound programs. To set `badbit` from within the buffer mutes all later output, also where no checkpoint follows.

**Closed.** `std::cout` is a log, and is no longer watched. For a registered stream, C++ leaves that failure to the program. It is [a rule of the manual](../../docs/output.md#rules).

**Test.** `restart.registered.Losses`, for all failures that a stream shows.
