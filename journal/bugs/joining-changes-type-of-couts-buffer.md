# Joining changed the type of `std::cout`'s buffer

**Found by** an independent tester (a model).

**Cause.** [A first fix](checkpoint-passes-bad-cout.md) put a buffer in front of it.

**Fix.** The stream keeps its own buffer.

**Cost.** None.

**Test.** `restart.dropped.Cxx`.
