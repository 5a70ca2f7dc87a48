# Valgrind reported errors in the checkpoints of a faultless Fortran program

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed** Under `--max-restarts`: "Syscall param write(buf) points to unaddressable byte(s)". With `--error-exitcode` the job failed. 0.4.0 had none.

**Cause** The search for Fortran's units tries addresses by writing them to a pipe.

**Fix** Valgrind's reports are off in that thread, for that one system call.

**Cost** None.

**Test** `fortran.search_for_units`.
