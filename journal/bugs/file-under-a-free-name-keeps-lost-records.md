# A file that a restart does not open again keeps the lost attempt's records

**Open.** **Found by** an independent tester (a model).

**How it shows.** A model opens each file under the first free number, or under the time. After a kill, the restart chooses another name, and both files have the repeated records. The status is 0.

**Cause.** A file that was begun after the checkpoint is cut back when it is registered again. Nothing lists such files, so one that is never registered again is not found.

| Remedy | Why not yet |
|---|---|
| Put each new file into the [list of renames](../declared-renames.md) | Every program with output would then need a working folder that is writable and shared with the spares, and could not restore within an attempt once it had begun a file. |
| Search the notes of known folders | Each rank would read the notes of all, and a new folder would still be missed. |
| A list of new files beside the checkpoint's | It looks right, and was not built. |

**Test.** `known.file-under-a-free-name-keeps-lost-records`.
