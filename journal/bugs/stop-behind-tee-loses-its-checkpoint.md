# The handlers of `should_stop` missed a closed pipe, and stayed in a forked child

**Found by** an independent tester (a model).

**How it showed.** With `| tee log`, SIGTERM for the script ended `tee` first. Rank 0 died at its next line, and the stop made no checkpoint. And a helper that a rank had forked outlived SIGTERM, so the job hung.

**Cause.** SIGPIPE stayed fatal, and a checkpoint is refused after lost output. A child inherits handlers.

**Fix.** Once a process is asked to stop, a standard stream without a reader goes to `/dev/null`, and SIGPIPE does not end it. A forked child gets its old actions back at once. The handler alone did that at first, but ThreadSanitizer runs none in such a child.

**Cost.** A stop's checkpoint may follow lines of standard output that nobody has read.

**Test.** `test_and_the_reader_of_the_log` and `test_are_none_in_a_forked_child` in `restart.long_runs.StopRequests`.
