# A cut Fortran file that `rm` has removed ends the job

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** A model removes a cut snapshot with `rm`, and writes it again. The checkpoint ends the job. 0.5.0 went on.

**Cause.** The watch sees only libgfortran's deletions. Another program's may be that of `gzip`, which keeps the cut contents.

**Test.** The expected failure `known.removed-fortran-file-ends-job`.
