# Under `--hosts`, a killed deputy gave rank 0 a false end of its input

**Found by** an independent tester (a model), by reading.

**How it showed.** Until its launcher had killed it, the rank could work and write as if a part of its input were the whole.

**Cause.** The deputy had the only writing end of the pipe, and Linux closes a process's files before it signals the children.

**Fix.** A copy of that end lies unread in a socket, which the launcher and its keeper have too. At the true end of the input, the deputy reads and closes it.

**Cost.** One descriptor.

**Test.** `launch.hosts.Streams`.
