# A checkpoint passed a cut Fortran file that another machine had moved

**Found by** an independent tester (a model).

**How it showed.** A full GlusterFS volume cut a file, and another client moved it to an archive. The checkpoint was confirmed.

**Cause.** [A file that was removed unread](removed-fortran-file-ends-job.md) was excused, but inotify sees only the reads of its own machine.

**Fix.** That excuse is gone. Only the program's own deletion discards a file.

**Cost.** `rm` of a cut file ends the attempt, also if nothing has read it.

**Test.** `restart.dropped.Fortran`, case `removed`.
