# The wait for a first echo can put an error just past 5 s

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it shows.** One of three nodes falls silent, and a second node's engine is paused until 4.6 s after that. In 4 of 60 jobs the third had
its error after 5.07 to 5.13 s (P4), and in none of 60 before that fix.

**Cause.** By reading: an echo that comes late in that wait counts as progress, which starts further waits.

**Open.** No fix was tried. The wait stays, since survivors differ without it.

**Test.** The expected failure is `known.first-echo-makes-error-late`. It is often skipped: with the repairs off on a short path, 72 jobs
on a quieter machine took at most 5.00 s.
