# A periodic halo without arrays and of a huge width fills the memory

**Found by** an independent tester (a model).

**How it showed.** With a width of 2^31, the making of the halo never ended.

**Cause.** It lists each period that a margin meets. Only the size of an array bounds their number.

**Fix.** A halo without cells needs only its neighbours, and one period finds them all. It costs nothing.

**Test.** `Halos.WithoutArraysTheWidthCostsNothing`.
