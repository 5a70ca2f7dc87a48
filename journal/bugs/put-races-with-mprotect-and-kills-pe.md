# A put that races with its target's `mprotect` can kill that PE

**Open.** [An earlier fix](static-atomic-is-lost.md) caused it. That stays, since torn words and lost atomics were worse.

**Found by** an independent tester (a model).

**How it shows.** A PE protects a static array now and then while a peer puts to it, and dies of `SIGSEGV`. A page that stays protected is written.

**Cause.** The PE's thread asks whether the page is open, and then stores to it.

**Not tried.** Only a handler of `SIGSEGV` could close that gap. It would have to stay ahead of any that the program sets later.

**Test.** The expected failure `known.put-races-with-mprotect-and-kills-pe`.
