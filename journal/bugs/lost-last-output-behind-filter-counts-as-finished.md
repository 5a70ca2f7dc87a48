# A run whose filter lost its last output counted as finished

**Found by** an independent tester (a model).

**How it showed.** With `set -o pipefail; ./model | sed` and a full disk, the run failed, but the same line was refused.

**Cause.** The rank confirmed while the filter held the output, and the launcher took back only the marks of programs that had failed themselves.

**Fix.** It also takes back the mark of a program whose standard output was a pipe, if the script fails before it has asked `landfall finished` or begun another job or MPI program. Under `--hosts`, it takes back the last marks if the last output is lost. That needs a launcher that lives.

**Cost.** The launcher cannot tell the filter's failure from that of the next command, so that too leaves the run unfinished. A script that will skip the program next time must ask first, as the manual's does.

**Test.** `restart.exits.HiddenEnds` and `restart.deputies.Receipts`.
