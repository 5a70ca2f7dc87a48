# A checkpoint ends a sound Fortran program whose units it cannot flush

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** A unit that may be written has an asynchronous `read` of a pipe under way, or a stripped static libgfortran holds output under a driver in C. The attempt ends, with the remedy.

**Cause.** Nothing shows whether a `write` is queued behind that `read`, and a stripped runtime offers neither a call nor its lock. To go on could lose output in silence.

**Gone** with its cause: the library no longer reads libgfortran's memory or watches its writes. The program [registers its units](../fortran-output.md). The script of this bug was deleted.
