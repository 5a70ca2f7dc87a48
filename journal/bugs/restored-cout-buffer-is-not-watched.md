# `std::cout` was not watched once the program put its first buffer back

**Found by** an independent tester (a model).

**Cause.** [A first fix](checkpoint-passes-bad-cout.md) watched only the buffer that it had put in front.

**Fix.** The stream keeps its own buffer.

**Cost.** None.

**Test.** `restart.dropped.Cxx`.
