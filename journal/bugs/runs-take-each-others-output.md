# A run took another's files, or did not know its own

**Found by** an independent tester (a model). Most needed no fault, and ended with status 0.

| How it showed | Cause |
|---|---|
| A new run undid a finished one's renames and removals, and so lost its result or used its input. | The list was named after the folder's text. |
| A branch dropped its parent's records. | Copies share a lineage. |
| A resumed run dropped a plain run's records, or finished on a trial's or on another's NetCDF file. | A plain run left no note, the same inode passed unread, and an uncut file's note was ignored. |
| `./saved` for `saved`, a moved folder or a new name repeated records, or stranded the run. | The folder's text was its identity. |
| A moved file, or one of 0.5.1, counted as new. So did the target of a dangling link. | Any file that the checkpoint lacked was cut or appended to. |
| A refused second submission ended the running job. | Its `leave` took the notes over. |
| A newcomer ended a job with over 32 folders. | That job had dropped all its locks. |

**Fix, and cost.** See [the design](../output-design.md).

**Tests.** `restart.registered.Strangers`, `restart.OutputFate` and `restart.filing`.
Two jobs that append to one file in turn, and both go on from their checkpoints, cannot both be served. The earlier one is now refused, and the file stays whole.
