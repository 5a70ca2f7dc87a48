# Without a free inotify instance, a job that read no input was refused its folder

**Found by** an independent tester (a model).

**How it showed.** Its input was an empty pipe, as under `mpirun`. It was told that it may have read it, and needs a name.

**Cause.** A pipe that could not be watched counted as read.

**Fix.** An asynchronous poll then remembers whether the pipe has ever held a byte. If it has, the job still needs a name, since nothing shows whether it was read. `epoll` would not do: it forgets bytes that have been read.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
