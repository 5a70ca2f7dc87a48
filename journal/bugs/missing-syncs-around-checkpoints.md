# Three more syncs were missing behind a checkpoint on disk

**Found by** an independent tester (a model), part: the record, and the operator's tools.

Each showed after a power cut.

| How it showed | Cause | Fix |
|---|---|---|
| Snapshots were lost below a working folder that the user could not list. | `EACCES` counted as synced. | The writer then calls `sync`, which needs no descriptor, and reports no errors. |
| The same, after an archiver had taken the first folder of output away | So did `ENOENT`. | The nearest folder above it stands for its file system. |
| A folder was moved to another disk, and its checkpoint was reported as on disk there. All its files were empty. | A restore synced only the folders, and trusted the writer of the files. | It syncs the files of the two checkpoints that it keeps. |

**Cost.** At the start of each attempt, node 0 opens and syncs each part of two checkpoints. Not timed at scale.

**Test.** `restart.syncs.PowerCuts`.
