# A parted `std::cout` can lose output without becoming bad

**Open.** Asking `fail()` in place of `bad()` in `lost_error` did not mend it.

**Found by** an independent tester (a model).

**How it shows.** `cout << in.rdbuf()` meets a full disk, and the checkpoint is confirmed. So it is for an `ostreambuf_iterator`, or a second stream on that buffer.

**Cause.** A failure counts only while the stream is `bad()`, since `clear()` must be able to excuse it.

**Test.** The expected failure `known.cout-without-badbit-hides-lost-output`.
