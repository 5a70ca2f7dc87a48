# A restart glued two lines of output together

**Found by** an independent tester (a model).

**How it showed.** A run of 2,000 steps had a record for step 11001.

**Cause.** A killed rank's last full buffer ended within a line, and the next attempt went on there.

**Fix.** A job that may restart or resume makes `stdout` line-buffered as it joins. The manual shows how to cut other files back.
A `std::cout` that is parted from C still writes whole buffers.

**Not chosen.** To let the launcher end the line. It cannot look into a pipe, would spoil binary output, and would leave a truncated record.

**Cost.** A system call for each line.

**Test.** `restart.attempts.OneMachine`.
