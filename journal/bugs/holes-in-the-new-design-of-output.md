# Holes in the new design of registered output

**Found by** an independent tester (a model), right after [the design](../output-design.md) was built. Most were new.

| How it showed | Cause | Fix |
|---|---|---|
| On a new machine, a shared uncut file lost the other ranks' records. | It got its new inode as it was registered, when they had the old one open. | Uncut files are listed too, so the restore does that. A rank that still holds a replaced file fails its checkpoint, and the restart is right. |
| A copied project took the original's `../out/month.1` away. | The journal had that path as an absolute one. | It has its own folder too, and follows a copy. A parent's files are left alone. |
| A copy of the working folder was undone in the old one. | The checkpoint named the old journal. | A copy of it in the working folder comes first. |
| A backup of the checkpoints that was put back repeated records. | Later launches were not in its claims, and counted as strangers. | The same folder and lineage are kin. The same lineage alone is refused. |
| Without `.landfall`, records repeated. | Only a saved file that was not registered yet showed the loss. | So does any other, and a missing journal. |
| They did after an upgrade under umask 002. | A note that the group may write to counted as none. | It makes the file a doubt, and is refused. |
| A restart deleted a file that one rank had removed, and another had begun anew. | The two undid side by side. | Files that were begun last go first, with a vote. A file whose note has gone is not taken for the begun one. |
| A retry on other ranks wrote all its records to an unlinked file. | The file's last rank removed it under its new one. | All ranks note what they have open before any undoes, and follow it after all have. A stream whose file is gone is refused. |
| Every restart failed once, for a unit that was opened before the restore and registered after it. | Its flush took the cut for a full disk. | It is moved to the end first. |
| Two components with one name were refused. | They shared a journal. | A job of some of the ranks has its folder in its identity. |
| A folder that was moved, and left a link, ended the resume. | Saved paths were not resolved again. | They are. |
| A woken rank's record stayed in a file that was idle at the checkpoint. | What such a file gained after the restore counted as the new attempt's. | Only if its last writer is dead. |
| A colleague who went on with a run was told to put back a journal that never existed. | The first user's is not trusted. | Still refused, but with the cause and a true way on: a copy of the run. |
| A restart dropped a colleague's records. | Each user has notes of their own. | The newcomer looks for the running job of the file's owner. |
| A full working folder ended a job that writes elsewhere. | The journal is new there. | It does without, as in a read-only one. A full quota is not seen so. |

**Tests.** `restart.registered.Copies`, `.Mounts`, `.Undoing` and `.OtherUsers`, `restart.units.Kills` and `restart.mpi_members.SharedFiles`.

**Open.** Going back within an attempt, before the first checkpoint, keeps a piece of a unit that was replacing an older file: the journal has that file's length, and no hash.
Ranks that remove one folder at the same moment may end the attempt, since each looks at it more than once.
