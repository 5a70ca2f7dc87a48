# A checkpoint missed a NEWUNIT whose file was open on another unit too

**Found by** an independent tester (a model), part: operator.

**How it showed.** One unit appended to a history and another read it. After a killed rank the job exited with 0, and
the history had 40 of 100 lines.

**Cause.** Units were found by `INQUIRE(FILE=)`, which gave the reader.

**Fix.** If a unit's file has several descriptors, units 0 to 9999 and the first 4,096 of `NEWUNIT` are tried too.

**Tried and failed.** An internal write leaves a unit behind, on which `FLUSH` crashes. Telling it by its name crashed
as well. It is now told by `ACTION`, `NEXTREC` and `RECL`, which read only the unit's own fields.

**Open.** A sequential unit with a `RECL` of its own, for both reading and writing, looks like such remains. It is
missed if `INQUIRE` names another unit for its file, and so is a unit above 9999.

**Test.** `restart.checkpoints.Fortran`, `test_units_are_flushed_if_others_have_the_same_file`. What is left is
`known.fortran-units-share-a-file`.
