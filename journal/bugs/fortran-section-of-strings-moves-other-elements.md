# A section of strings of deferred length moves other elements

**Open.** It is one of [gfortran's wrong descriptors](fortran-compiler-passes-wrong-elements.md).

**Found by** an independent tester (a model).

**How it shows.** `lf_broadcast` of `names(2:3)` moves elements 1 and 2, with status 0, if `names` is a `character(:)` array of the main program.

**Cause.** gfortran gives any procedure that address, in the descriptor of a sound array.

**Test.** The expected failure `known.fortran-section-of-strings-moves-other-elements`.
