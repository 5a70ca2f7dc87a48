# `should_stop` delays the end of a failed MPI job

**Found by** an independent tester (a model).

**How it showed.** One rank of an MPI model was stopped. The attempt ended after 5.6 s, and without `should_stop` after 3.6 s.

**Cause.** Its handler swallows the launcher's SIGTERM, so ranks that wait in MPI live until SIGKILL, 2 s later.

**Open.** The handler should let that signal end a rank whose job has failed. There is no test yet.
