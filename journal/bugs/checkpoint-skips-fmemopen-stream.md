# A checkpoint did not flush an `fmemopen` stream

**Found by** an independent tester (a model).

**Cause.** [An earlier fix](full-memory-stream-ends-attempt.md) skipped such streams.

**Fix.** They are flushed, and a failure is ignored.

**Cost.** None.

**Test.** `restart.dropped.Cxx`.
