# A Fortran write that failed, and was later repeated, ended the attempt

**Found by** an independent tester (a model).

**How it showed.** The disk was full for one `flush`, and libgfortran wrote that line with the next. The file was whole, but the checkpoint failed. 0.5.0 let it pass.

**Cause.** [The watch](checkpoint-passes-what-libgfortran-dropped.md) knew only that a write had failed.

**Fix.** It keeps the place and checksum of those bytes, and forgets the failure once a write has put them there.

**A wrong guess.** That alone passed 17 wrong files in 200 random outages: libgfortran repeats a failed write with one stray byte at its end, unless new output has covered that. Such a repeat does not count.
In 609 such outages no wrong file then passed, all 172 were refused, and so were 12 of the 437 whole ones.

**Cost.** A checksum of each write that fails.

**Test.** `restart.dropped.Fortran`.
