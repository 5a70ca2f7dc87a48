# A libgfortran with other records would have lost output in silence

**Found by** a model that read [the new flush](checkpoint-misses-unit-of-file-opened-twice.md). No released version is affected.

**How it showed** With a stand-in whose record of a unit has one field fewer, the checkpoint succeeded and flushed nothing.

**Cause** Most fields are small numbers, so a shifted record still looked like a unit, one that was last read.

**Fix** One unit must look, in five fields, as libgfortran connects standard output and error. Otherwise the checkpoint fails,
unless units 0 and 6 are closed or are found on files of their own. The records are read through a pipe, so no layout makes that crash. A
version that keeps the layout and changes a field's meaning would not be noticed.

**Cost** With a libgfortran whose records differ, checkpoints under `--max-restarts` fail. The reading takes a pipe, and two
system calls for each copy.

**Test** `restart.checkpoints.Fortran` (`test_a_library_whose_records_differ_is_refused`) and `restart.fortran_units.*`
(`test_both_standard_units_may_have_other_files`).
