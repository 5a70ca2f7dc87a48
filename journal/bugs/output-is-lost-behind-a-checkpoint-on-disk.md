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

- A lost write of any process, on one of those file systems, ends the run. That includes one from before the job of which nobody has been told, and the failed write of a checkpoint itself. A full disk is no such loss, since `write` or `close` reports it.
- On several machines, a rank that writes even a log waits for one `syncfs` in each checkpoint, but not on NFS or FUSE. Not timed on a cluster.
- On FUSE each writer lists the whole working folder for each checkpoint that it writes.

**Still open.** A rank gives up its own sync after `--grace`. If its machine is lost while that disk stalls, its files may be too.

**Test.** `restart.syncs`.
