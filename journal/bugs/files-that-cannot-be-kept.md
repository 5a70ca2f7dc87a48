# Files that no restore can put back were accepted

**Found by** an independent tester (a model).

| How it showed | Fix |
|---|---|
| A kill in `nc_sync` destroyed a NetCDF-4 file's confirmed records. HDF5 rewrites its indexes in place. | An uncut file with HDF5's signature is refused, as it is registered and at checkpoints. A right result would need a copy at each checkpoint. |
| A header counted records that the restore had cut off. | A checkpoint keeps a hash of the first 4 KiB, and it and the restore refuse a change there or in the last 512 saved bytes. `leave` does not, so a header may be completed at the end. Changes in the middle are not seen. |
| The manual's recipe for a file of several ranks, to waive it, repeated records. | One rank registers it, and the others waive and sync it. Its length is taken after a vote, and the restore's last vote follows the cut. The refusal names that recipe. A file that all waive still repeats: that is what waiving means. |
| Open MPI's `FILE-JOB-PROCESS.lock` got a checkpoint refused. | Such a name needs no declaration. |

**Cost.** Programs that did the first two are now refused, also without a fault.

**Tests.** `restart.registered.Undoing` and `.Refusals`.

## Open: a file that is appended to and closed, and never registered

The design on paper said that a rank cannot tell its own append from another process's. That is wrong: since Linux 5.13 any user may watch a folder with fanotify, and events show whether they are the watcher's own. I tried that, on two programs:
one appends a record at each step, and the other writes its whole table anew, which the manual allows without registering. Both gave the same events (mask 0x2a, own process) and the same bytes, at every step. So a refusal would stop lawful programs.
Nor can the library cut such a file by itself: one that is first appended to after the checkpoint is written before any event is read, and its length is gone by then. An ordinary user cannot watch a whole mount either (the mark failed), so other folders would be missed.
Only a wrapper around `open` sees `O_APPEND` in time.
