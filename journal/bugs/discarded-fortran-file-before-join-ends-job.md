# A cut Fortran file that was discarded before the join ends the job

**Found by** an independent tester (a model).

**How it showed.** A program filled its scratch disk, replaced or removed the file, and joined. Its first checkpoint failed in every attempt. It ran on 0.5.0.

**Cause.** Failed writes are now [seen before the join too](output-lost-before-join-is-not-seen.md). Neither `status='replace'` nor another program's removal excuses one.

**Not chosen.** To excuse a file that is replaced. A loop that replaces one snapshot and copies it away each time would then have a cut copy confirmed.

**Gone** with its cause: the library no longer reads libgfortran's memory or watches its writes. The program [registers its units](../fortran-output.md). The script of this bug was deleted.
