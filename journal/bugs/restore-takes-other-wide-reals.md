# A restore takes `real(10)` for `real(16)`

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** The restore succeeds, and a saved 1 becomes 2e-4942.

**Cause.** Both have 16 bytes, and [the comparison of types](restore-scrambles-array-of-other-shape.md) passes over those that it has no tag for.

**Test.** The expected failure `known.restore-takes-other-wide-reals`.
