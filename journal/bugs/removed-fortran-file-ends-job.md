# A cut Fortran file that `rm` had removed ended the job

**Open in part,** for a file that was read before its removal.

**Found by** an independent tester (a model).

**How it showed.** A model removed a cut snapshot with `rm`, and wrote it again. The checkpoint ended the job. 0.5.0 went on.

**Cause.** The watch saw only libgfortran's deletions.

**Fix.** After a failure, inotify follows the file. One that is removed before anything has opened or read it has no copy, so its failure is forgotten. `inquire (size=)` and `stat` do not open it.

**What is left.** `wc -c` and `rm` open, read and remove the file. So do `gzip`, and `mv` to another disk, which keep the cut contents as a result. The kernel reports the same for both.
The attempt still ends then, and the error says how to discard the file.

**Tried and dropped.** To excuse it once the lost bytes are written again under the same path. Snapshots that are moved away from one path often have equal parts, such as zeros, so a cut one would pass.
To keep a descriptor of the file would keep its room on the full disk.

**Cost.** One inotify instance in a rank that has had a failed write. Without one, only Fortran's deletion counts. A read on another machine is not seen.

**Test.** `restart.dropped.Fortran`, and the expected failure `known.removed-fortran-file-ends-job`.
