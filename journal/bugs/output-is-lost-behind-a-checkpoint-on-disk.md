# Closed files were lost behind a checkpoint on disk

**Found by** an independent tester (a model), part: output.

**How it showed.** Each of these ended with status 0, and with snapshots or records missing.

| Fault | Cause | Fix |
|---|---|---|
| A thin disk's pool was full for a moment | The writer took the error of `syncfs` for a lack of room, and tried again. Linux reports a lost write once. | `ClosedFiles` never forgets a loss. It keeps a descriptor for each file system from the start, since a new one misses an error that another process has been told. The writer tells its ranks and its launcher, and the run ends without a restart. |
| A power cut, with the output beside the checkpoints | Only the file systems of working folders and registered files were synced. | That of the checkpoints is too. |
| A power cut of an sshfs server | FUSE passes on `fsync`, but not `syncfs`. | The writer walks the folders, and syncs each file that has changed. So does the launcher at the end. |
| A node lost its power before its writer had run | Another node wrote its part, and could not sync its files. | A rank that has written anything syncs within the checkpoint, unless all ranks share one mount of one machine. |
| A full XFS | It shows a few free blocks, and the test wanted none. | The test tries to take a block. |

**Options that were dropped.**

- A restart after a lost write. The checkpoints in memory are later than the loss.
- No stand-in for a node that has not synced. A restart from memory on a spare would pass over the same loss, and a job that writes no files would lose its last checkpoint for nothing.
- Every rank syncs in every checkpoint. It has the fewest states, but each checkpoint would wait for the disk.

**Cost.**

- A lost write of any process, on one of those file systems, ends the run. That includes one from before the job of which nobody has been told, which only a sync before each launch could tell apart. A full disk is no such loss, since `write` or `close` reports it.
- On several machines, a rank that writes even a log waits for one `syncfs` in each checkpoint, but not on NFS or FUSE. Not timed on a cluster.
- On FUSE each writer searches the working folder for each checkpoint, the newest folders first, for up to 2 s. Without that limit, 15,000 old folders kept every checkpoint from the disk. The limit has no test in the project yet.

**What the first fix broke.** A tester found that it took every failure of the checkpoints' disk for lost output, so a dead one failed a
finished run, and a stalled one held the launcher for ever. That disk now counts only if recent files of the user lie near the folder, and the wait for it
at the end is limited. The fix had also missed results in a rank's own working folder, which the rank now checks as it exits. And on FUSE it walked only the folder of the first registered file, where it now walks the one above all of them.
Where only one writer is told of a loss, another took it for lost and wrote its part. The first now leaves a note in the claim's folder.

**Still open.** A rank leaves the disk of the checkpoints to its writer, since a stall there held up the job. So a lost node's files beside the checkpoints may be lost, unless it works on that disk. On FUSE, a folder cannot be removed while the writer has one of its files open for `fsync`, so a model's `rmdir` may fail. The ranks would have to wait for that search within the checkpoint. A stand-in may be sooner than a slow sync that then fails. Files in the folders that a search on FUSE does not reach are not synced, and the job says so. A registered file's file system is watched only from the first checkpoint on, so another process's `syncfs` can hide an earlier loss there. A lost write goes unnoticed on a file system that only a redirection names, or far from the checkpoints on theirs. A rank gives up its own sync after `--grace`. If its machine is lost while that disk stalls, its files may be too.

**Test.** `restart.syncs`, `restart.upkeep.Sshfs`.
