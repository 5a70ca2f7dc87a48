# A Fortran write that failed twice and then succeeded ended the job

**Found by** an independent tester (a model).

**How it showed.** The disk was full for two records. libgfortran wrote both later, but the checkpoint ended the job. 0.5.0 went on.

**Cause.** Each repeat of a failed write has one more stray byte at its end. [The watch](mended-fortran-write-ends-job.md) took such a repeat for other output, and so gave the file up.

**Fix.** It counts the strays apart from the program's bytes. A failure is forgotten once the bytes are written, and later output has covered the strays.

**Cost.** None.

**Test.** `restart.dropped.Fortran`, also for strays that stay.
