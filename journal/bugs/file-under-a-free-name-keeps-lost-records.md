# A file that a restart did not open again kept the lost attempt's records

**Found by** an independent tester (a model).

**How it showed.** A model opens each file under the first free number, or under the time. After a kill, the restart chose another name, and both files had the repeated records. The status was 0.

**Cause.** A file that was begun after the checkpoint was cut back only when it was registered again. Nothing listed such files.

**Fix.** The [journal](../output-design.md) lists them. That had been rejected, since every program would then need a writable, shared working folder, and could not restore within an attempt.
Neither follows: a journal without renames may be missing, and the notes then serve as before. Its entries can be undone from memory.

**Tests.** `restart.registered.Undoing` and `restart.filing`.
