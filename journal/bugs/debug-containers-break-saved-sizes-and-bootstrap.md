# With `-D_GLIBCXX_DEBUG`, `saved_sizes` said that there was no checkpoint

**Found by** an independent tester (a model), part: leads.

**How it showed.** Such a program linked without a word, got no sizes and crashed. Its own `Bootstrap` was
told that it had given no answers.

**Cause.** A `std::vector` crossed the library's boundary as a return value, which is no part of a symbol's
name, and that flag changes its layout.

**Fix.** Both calls return `PlainVector`, which names the ordinary vector under either setting. Programs and
binaries without the flag see no change.

**Tried and failed.** A plain alias of libstdc++'s ordinary vector: the checked one does not convert from it implicitly.

**Cost.** Under the flag, an override of `allgather` that says `std::vector` no longer compiles, and must say
`PlainVector`. The virtual call cannot convert, since the library's own bootstraps have no second entry for
it.

**Test.** `system.debug_containers`.
