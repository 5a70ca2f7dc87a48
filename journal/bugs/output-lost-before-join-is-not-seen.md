# A checkpoint does not see output that a runtime dropped before the join

**Open.** The watches of [`std::cout`](checkpoint-passes-bad-cout.md) and of [libgfortran](checkpoint-passes-what-libgfortran-dropped.md) leave this.

**Found by** a developer (a model).

**How it shows.** The disk is full before the program joins, and has room again when it does. The first checkpoint is confirmed over the hole. So it is if a static libgfortran has closed the unit since.

**Cause.** The watches begin with the join, and neither runtime keeps a trace that tells the loss from a muted stream or a sound file. A static libgfortran shares its import of `write` with the program, whose own failures it may have handled.

**Test.** The expected failure `known.output-lost-before-join-is-not-seen`.
