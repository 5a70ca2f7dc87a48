# A full `fmemopen` stream ended the attempt

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** A program had printed a label into too short an array, on purpose. Its checkpoint failed with "cannot flush a stream".

**Cause.** Every failed flush of a C stream counted as lost output.

**Fix.** Its failure is ignored. The first fix did not flush it at all, and so left its text out of a saved array. It is known by the function that writes it, since a stream from `fopencookie` has no descriptor either, and may lead to a file.

**Cost.** Text that does not fit such a stream is not reported.

**Test.** `restart.dropped.Cxx`.
