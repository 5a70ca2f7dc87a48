# A checkpoint missed a NEWUNIT whose file was open on another unit too

**Found by** an independent tester (a model), part: operator.

**How it showed.** One unit appended to a history and another read it. After a killed rank the job exited with 0, and
the history had 40 of 100 lines.

**Cause.** Units were found by `INQUIRE(FILE=)`, which gave the reader.

**Tried and failed.** Five patches that guessed from descriptors and unit numbers which units to flush. Each broke
another form. Trying units 0 to 9999 and 4,096 of `NEWUNIT` missed higher ones, and a sequential one with a `RECL`, which
looks like the remains of an internal write, on which `FLUSH` crashes. libgfortran's source shows why none could work: no
call lists the units or tells whether one was last read or written, and each call on a unit waits for its lock.
`GFORTRAN_UNBUFFERED_ALL` is no way out, since stream access keeps output back under it too.

**Fix.** The checkpoint reads libgfortran's own tree of units (`checkpoint/fortran_units.cpp`), and gives `FLUSH` those
that were last written to. No other can hold output, since a change of direction flushes. Files, descriptors and numbers no
longer count. The root has no exported name, so it is looked for among the library's variables. Each copy of libgfortran
in the process is served. If [the records look different](checkpoint-trusts-other-libgfortran.md), the checkpoint fails.

**Cost.** The library knows the first 124 bytes of libgfortran's record of a unit. The tests passed with libgfortran 12 and
16, and those with a driver in C++ with 9. With a static libgfortran, the first checkpoint reads all of the program's static
variables. The tree's lock is out of reach, so beside a thread that opens and closes units the tree is walked until 24 walks
in a row show nothing new. A thread that turns from writing a unit to reading it, just between the walk and the flush, is
waited for.

**Test.** `restart.fortran_units.Shared` and `.Static`: 120 forms of output, 12 of input, a `READ` under way, and a thread that
opens and closes.
