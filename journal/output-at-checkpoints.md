# Output at a checkpoint

## Why files are registered

The [first design](#the-first-design) flushed every buffer that it could find. An independent tester (a model) then lost output with status 0 in the two plainest ways:
one kill left 200 of 1,000 steps in an `ofstream`, and a power cut left 40 of 100 records in the manual's own recipe.
We had rejected a list from the program, since a program without one would lose output in silence. That was wrong: `/proc/self/fd` shows what is missing from the list, so the checkpoint can refuse.

No rank had a file of MPI's open for writing, other than in `/dev/shm`, under Open MPI 4 and 5 (also with UCX) and MPICH 4 and 5, with windows open, under their launchers and ours.
Only MPICH 5's was not deleted. So that folder is exempt, and no variable for waiving was needed.

## Files that no checkpoint knows

A restart before the first checkpoint, and a file that is first opened after one, need a length that no checkpoint has. Such a file may hold a header, or a user's older data.

| Option | Outcome |
|---|---|
| Cut it to nothing | It erases older data in silence. |
| Leave it | Records are repeated. |
| Refuse a file that is not empty, or move it aside | It needs no state, but a header that was written before registering looks the same, and no run could append. |
| Keep the length in the launchers | It is lost with them, and would need their agreement. |
| Keep it in the checkpoints' folder | There may be none, or it may be stalled. |
| An extended attribute | NFS 3 and older tmpfs have none. |
| **A note in `.landfall`, beside the file** | It is wherever the file is. It costs three syncs as the file is registered, and leaves a hidden folder. |

A note must not let a later run cut a finished run's output. So it names a lineage, which a run draws as it begins and its checkpoints hand on.
A run that dies before any checkpoint is on disk hands on nothing, and its successor looks just like a user who has emptied the folder to begin again. Both get a cut file, and the rest in `PATH.cut-1`.
That is the general rule: bytes are dropped only if the note says that this lineage, rank and path wrote them.
The note also shows two ranks that register one file. Both may read it before either writes, so each checkpoint reads it again.

## Syncing

We first meant to leave all syncs to the writer. But a checkpoint in memory outlives a machine, and that machine's cache of NFS does not, so the spare would find the file too short.
So the rank syncs its registered files before the checkpoint is confirmed. That is also the only way to learn of a full NFS server.
Files that were closed are unknown, so the writer calls `syncfs` before its part. `sync` would wait for every mount of the machine, dead ones too.

A checkpoint of one rank without arrays, under `--max-restarts`, on ext4 on a busy virtual machine. Each is the range of three medians of 101.

| | No other descriptors | 4,000 |
|---|--:|--:|
| No file | 0.3 to 1.5 ms | 14 ms |
| A registered file that has grown by 1,000 bytes | 0.8 to 3.8 ms | 26 to 30 ms |

The first version listed all descriptors three times, and took 37 ms in the last case. Now only hooks need more than one listing.

## Fencing

A replaced rank may wake and write. Cutting in place would leave it a descriptor of the live file.

| Option | Outcome |
|---|---|
| A segment for each attempt | No copy, but the program's file is whole only after somebody joins them, and the first segment stays open to the old rank. |
| A lock | It is advisory. |
| Always a new inode | Each restart copies all output. |
| **A new inode, unless the note's process is dead on this machine** | A restart in place copies nothing. `dup3` puts the new inode under the program's open streams. |

**What cannot be prevented.** Pause a rank just before its own `open` of a path, replace its machine, and let the new attempt write that file. The rank wakes, and its next instruction is that call.
No other process of its machine is sure to run first, and none of Landfall's code lies between. The file server sees the same user, path and flags as from the new attempt, which must be allowed to open it.
So it succeeds. Only a name that differs by attempt, or a file server that evicts the client, tells the two apart, and the first is the program's choice.
The same holds for [a rank that is freed by SIGCONT](bugs/sigcont-frees-replaced-ranks.md), and for a script.

**An uncut file gets a new inode too,** with all of its bytes, and its descriptors keep their positions. At first it kept its inode, so that several ranks could register it: a new one would part the others' descriptors from it in silence.
That left a woken rank free to write an old count of records into a NetCDF header. So only one rank may register a file. Several that share one waive it and use a hook, which gives them all that they had.

## A path is not a file

The search for renamed files that this section describes has given way to [declared renames](declared-renames.md).

An independent tester (a model) then found eleven ways to lose or repeat records, or to strand a run. Most had one of three causes.

**The note had one slot, and took a path for a file.** It now lists each file that has stood at the path, by inode and time of birth, with its lineage and first length. A checkpoint keeps a place in that list.

| To find a renamed file | Outcome |
|---|---|
| Pin it by a hard link in `.landfall` | It would survive removal too. But `gzip` refuses a file with other links, and nobody knows when the last checkpoint that needs it is gone. |
| By its contents | Ranks often write equal files, and one would take another's. A hash of the last 512 bytes only confirms a file that is at its path, as in a copied folder. |
| **By inode and birth, in the folders nearby** | It costs nothing until a file has moved. Without a birth an inode may have been reused, so the hash must confirm it, and nothing is removed. |

A file that is removed before the next checkpoint is beyond any of these. To refuse that checkpoint would strand the run at the one that needs the file, so it only gets a message.
Nor are the renames of a run without a checkpoint undone. On disk they are the same as `mv out out.first` by a user who begins again.

**A file was cut as it was registered,** and the program may write or rename it before that. So the restore itself now deals with the files that its checkpoint had in use, if their notes name the same folder of checkpoints. A copy of those may be a branch with other files, and a run that has left may have had a file for its shift alone.
That leaves a file which is written before any attempt has registered it. A kill in between leaves bytes that look like older data, so such a program is refused, also in an undisturbed run. The evidence is a flush that adds bytes, or a time of change after joining, by the file system's own clock.
We had allowed a header there, and cut it off in each restart. But no code can tell it from records, and the same kill repeated it.

**The note was read only at a path's first registering.** Now each registering and each change of the note checks the owner.

| Find | Now |
|---|---|
| A rotated file was cut to its predecessor's length | The renames are undone. |
| A renamed `.part` file stranded the run | The same. Our first version missed a file that came and went between two checkpoints, and a path that was empty at both the checkpoint and the kill. |
| Late registering dropped the new attempt's records | The restore cuts first, and a first registering after a write is refused. |
| Another run in between hid where one without a checkpoint had begun | The list keeps both. |
| A woken rank registered its file again, and appended | It is ended. |
| A superseded run cut its successor's new file | The note has the writer's time of joining. Of two runs with one folder and name, the earlier gives way. |
| A second job took a running job's file | Each job locks a byte in `.landfall`, so the newcomer is refused. A process number would not reach other machines. |
| A run that was copied without its notes repeated records | The checkpoint's files show the loss, and the new notes remember it. Unknown bytes are then set aside. |
| A second resume from a checkpoint without lengths repeated records | Its lineage follows from its folder and step, and is no longer drawn anew. |
| `freopen` of a registered `stdout` was not cut | Only the inherited one is exempt. |
| A name of 250 bytes left no room for `.cut-1` | It is shortened. |

## Streams that die

A list of pointers would dangle. A C++ stream tells of its end through `register_callback`, and a `FILE*` is looked up in glibc's list before each use. A hook runs only while its path is open.
A C++ stream that is moved takes its callbacks along and tells nobody. We found no way to follow it, so that is a rule.

# The first design

All below is history, but for the hooks.


## The problem

A restart does not repeat the steps before its checkpoint, so a checkpoint flushes all Fortran units, whichever language calls it.
To find them it reads libgfortran's private records. Four bugs were open there: a hidden runtime lost output in silence, a flush
could crash, and two could hang. Nothing flushed NetCDF, HDF5 or an `ofstream`.

## Public means

Commit `5a15ee7` has the program. Each of 14 cases writes, flushes by the means, and is killed. It ran with gfortran 12, 14 and 15, each
shared, static, and hidden and stripped. The shared library of 14 and 15 was version 16.

| Means | Cases passed | Loses output of | Crashes on |
|---|--:|---|---|
| `call flush()`, which is `_gfortran_flush_i4(NULL)` | 2 | Every `NEWUNIT`, and a formatted stream within a line | |
| `INQUIRE(FILE=, SIZE=)` on each of `/proc/self/fd` | 6 | A stream within a line, a shared file, an asynchronous unit | |
| `INQUIRE(FILE=, NUMBER=)` on each, then `FLUSH` | 10 | A file that other units have open too | |
| `FLUSH` of 0 to 9,999 and of 4,097 `NEWUNIT` numbers | 8 | Larger numbers | The number of a past internal write |
| The first and third, with or without the second | 10 | A `NEWUNIT` whose file others have open too | |
| The first, third and fourth | 10 | | The number of a past internal write |

All nine builds gave these, but that version 16 does not crash, and so passes one more in the fourth and the last row.

**Every means fails the same three cases**, although it skips units that only read. It drops what a pipe's unit has read ahead, hangs
beside a `READ` under way, and hangs in the list of a `WRITE`. No call tells whether a unit was last read or written, and each waits
for the unit's lock. The manual promises all three. A C driver also has no entry point to call in a hidden runtime.

A list of units from the program would pass every case, but programs that give none would lose output in silence. So the records stay.

## A hidden runtime

It exports nothing, and if it is stripped it has no symbols at all. Its code for the tree of units still holds the text of an error,
in each of the six libraries that were tried. Only objects that import `newlocale` or `freelocale` are searched for that text, since
the same code makes a locale. The result is kept until an object is loaded or unloaded.

The functions then come from the object's file. Without them the checkpoint fails, but only if a unit's count of dirty bytes says that
output is waiting. So a stripped library that never writes costs nothing, and one that a hook has flushed passes.

Not chosen: to call the stream's own method without any symbol. That needs the unit's lock, which lies in memory that another thread's
`CLOSE` may have freed. The lock of the tree would prevent that, but nothing says where it is.

No archive of libgfortran at hand could be linked into a shared library. That form was tried only with a mock.

## The crash

`FLUSH` finds its unit by number. If another thread has closed that `NEWUNIT` and made an internal write, the number leads to a
record without a stream, and `FLUSH` follows a null pointer. Nothing else empties a stream's unfinished line.

| Option | Outcome |
|---|---|
| Check just before | It narrows the window. The old code did so, and the new test still crashes it. |
| Hold the lock by an open `WRITE` | On such a record that opens the file `fort.-10`. |
| Flush in a child that shares the memory and has its own handlers | Valgrind makes a copy of such a child, which would write twice. In thought only. |
| **A handler for SIGSEGV around that one call** | It takes only a null fault of the calling thread, and passes on any other. The record is then unlocked. |

The unit was closed, so its output is safe. An unformatted `NEWUNIT` on a regular file of its own is still flushed by its file, without
the handler.

## The loader's lock

A library that was loaded late must be held during its flush. `dlopen`, `dlsym` and `__cxa_thread_atexit` all take the lock that a
constructor holds. So a thread of its own asks. If no object is loaded or unloaded for a second and that thread has no answer, the
flush runs within `dl_iterate_phdr`, which keeps the library mapped. Later checkpoints do not wait while that thread is unanswered.

A constructor that waits for the checkpoint also keeps every `dlclose` out. But the loader may only have been slow, so the flush also
[holds back that library's destructors](bugs/libgfortran-is-unloaded-during-flush.md).

## An asynchronous read

A `WRITE` may be queued behind a `READ` that waits for input. `INQUIRE(PENDING=)` says only that something is. The private queue does not
help either: its thread frees each entry as it goes, so the head dangles while it waits. The tail would show the last statement, but not a
`WRITE` between two `READ`s. To skip the unit could thus lose output in silence, and to wait could hang. So the checkpoint waits 2 s, and
then fails with the remedy.

## Output that was refused before

An independent tester (a model) filled the disk before the checkpoint, and found four ways to confirm one with a hole.

| Where the output was | Now |
|---|---|
| A formatted record of over 4 KiB bypasses the file's buffer. If that write fails, it stays in the line's buffer, which `INQUIRE(SIZE=)` does not flush. | Every formatted unit gets `FLUSH`, and so a formatted `NEWUNIT` gets the handler. The line's buffer lies behind the lock in the record, whose place differs by version, so we do not look into it. |
| We had assumed that a unit which was last read holds no output. But `READ` ignores the failure of its flush. | A regular file with dirty bytes is flushed in either mode. A `READ` of another record overwrites those bytes, which a run without a fault loses too. |
| The C library had dropped it, and set `ferror`. A run without a fault loses it too, but a program that checks at its end would fail there, restart from a later checkpoint, and succeed. | `ferror` of a regular file fails the checkpoint. `clearerr` says that the program has dealt with it. So does that of a pipe or socket, [but not of standard error](bugs/closed-progress-pipe-ends-healthy-job.md). |
| In the buffer of a `std::cout` that `failbit` had muted. | The buffer is flushed in any state. `bad()` fails nothing, since `badbit` and `rdbuf(nullptr)` are common ways to mute. While `cout` is synchronized with C, its failures show in `ferror(stdout)`. Otherwise [its buffer is watched](bugs/checkpoint-passes-bad-cout.md). |

## Hooks

| Question | Choice | Why |
|---|---|---|
| One hook or several | Several, each with an id | If a second replaced the first, two libraries in one program would lose output in silence. |
| When | Before the checkpoint's first vote | No rank can confirm a checkpoint that one has not entered. A hook is then ordinary code, and may make the collectives of a parallel file. |
| After a failure | The job is aborted | The buffer may be gone, so a later checkpoint would confirm a hole. A failed flush does the same. |
| Under which launcher | Any | A program should not behave differently in its tests. |

## A second tester's finds

| Find | Outcome |
|---|---|
| A checkpoint failed once a closed file's folder was renamed or removed, since its note could not be written. | The note is left out then. A restore does not fetch a file from a folder that was renamed as a whole: the folder's notes would stay, and the program's next `rename` would fail on them. So that restart is refused. |
| A file that was made read-only after the checkpoint could not be cut. | The restore gives it back its owner's right to write. |
| `out.2` to `out.3`, `out.1` to `out.2`, `out` to `out.1` is done twice after a kill, and overwrites a file. | Fixed by [declared renames](declared-renames.md), which replace the search. |
| A model in shifts renamed `out` after its restore. Registering the next `out` undid that, without any fault. | The restore records what stands at each saved path. If that file has been renamed by the time that the path is registered, this attempt did it. One that is gone is still refused. |
| A rename long after the file's last change, or before a run's first checkpoint, is not undone. | The same. |

Renames took 470 lines, and this tester found seven faults in them or beside them within minutes. A call that renames through the library would be the simpler design, since nothing would have to be searched for or inferred.
