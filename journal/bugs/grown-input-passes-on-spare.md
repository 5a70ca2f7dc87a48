# A spare passed without the lines that rank 0 had read from a growing file

**Found by** an independent tester (a model), part: operator.

**How it showed.** Rank 0 followed its input, to which a line was added on its machine alone. After the move to a spare the
job gave another result, with status 0.

**Cause.** A file's digest was taken once, before the attempt.

**Fix.** The digest follows the file's offset, which rank 0 shares, whenever that passes what was checked.

**Cost.** The launcher reads what was added a second time, as far as rank 0 has read it.

**Test.** `restart.runs.Inputs`, `test_that_lacks_what_rank_0_has_read_of_a_grown_file_is_refused`.
