# A cut Fortran file that `rm` has removed ends the job

**Found by** an independent tester (a model).

**How it showed.** A model removed a cut snapshot with `rm`, and wrote it again. The checkpoint ended the job. 0.5.0 went on.

**Cause.** The watch saw only libgfortran's deletions.

**Undone.** inotify followed the file, and its failure was forgotten if it was removed unread. That [confirmed a cut copy which another machine had made](cut-fortran-file-packed-elsewhere-is-confirmed.md).

**Why it stays.** `wc -c` and `rm` open, read and remove the file. So do `gzip`, and `mv` to another disk, which keep the cut contents as a result. The kernel reports the same for both.
The attempt ends, and the error says how to discard the file.

**Tried and dropped.** To excuse it once the lost bytes are written again under the same path. Snapshots that are moved away from one path often have equal parts, such as zeros, so a cut one would pass.
To keep a descriptor of the file would keep its room on the full disk.

**Gone** with its cause: the library no longer reads libgfortran's memory or watches its writes. The program [registers its units](../fortran-output.md). The script of this bug was deleted.
