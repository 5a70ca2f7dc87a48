# A restore left output of the lost attempt

**Found by** independent testers (models).

| How it showed | Cause |
|---|---|
| A restart read a lost total, kept a shift's surplus, or found a month's file and wrote no header. | A file was cut only as it was registered again. A stop by signal, or `leave` after a crash, counted as good order. |
| A read-only finished file ended every restart. | The same: the program's `open` came first. |
| Going back before the first checkpoint cut nothing. | That case was left out. |
| A rank read a file that another had yet to put back. | No vote followed the undoing. |
| A restore that failed had changed the arrays. | Output came after them. |
| A file that all ranks removed did not come back. | Each listed the name as free. |
| A reader stayed with the old inode. | Only writers were moved. |
| A file that had been uncut was cut to nothing. One that was trimmed stranded the run. | An unknown length was saved as 0, and a known one had to be reached. |
| Removed files were never freed, in short shifts or if all checkpoints had one step. | Checkpoints were counted within an attempt, by their labels. |
| Registering 2,000 open files took 17 s. | Each call searched all descriptors for each stream. |
| A rename into a bind mount, or a singly mounted file, ended every attempt. | Only devices were compared, and a mount point cannot get a new inode. |

**Fix, and cost.** See [the design](../output-design.md). Checkpoints are counted by their sequence, and keep the last safe count. A mount point is cut in place if its writer has left.

**Tests.** `restart.registered.Undoing`, `restart.registered.Mounts` and `restart.filing`.
