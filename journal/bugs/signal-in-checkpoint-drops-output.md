# A signal during a checkpoint's flush dropped the buffer

**Found by** an independent tester (a model), part: leads.

**How it showed** With a handler without `SA_RESTART` and a pipe whose reader was behind, one SIGUSR1 cost 100
of 5,000 lines.

**Cause** The write gave `EINTR`, and glibc drops the buffer then, so a retry is too late.

**Fix** The calling thread blocks the signals that have such handlers while it flushes. Others, such as a
SIGTERM without a handler, act at once.

**Tried and failed** The test's first reader opened a file while the flush waited for it, and hung on glibc's
list of streams, as it would with `fflush(NULL)`. It now opens the file first.

**Cost** One `sigaction` call for each signal number in each checkpoint. Such a handler may run late.

**Test** `restart.checkpoints.Output`: `test_is_flushed_whole_while_signals_come`.
