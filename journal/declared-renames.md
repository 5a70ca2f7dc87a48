# Declared renames

## The problem

A restore undid renames by searching nearby folders for inodes. It could not know what it had not seen, so files that were shifted by number, named by the time, or renamed before a first checkpoint lost or repeated records with status 0.
A late rename, a hidden or renamed folder and an early removal each stranded a restart.

## Options

| Option | Outcome |
|---|---|
| Refuse every rename | The smallest. But `.part` files and rotation are what models do, and they would waive their output. |
| A call that takes effect once the next checkpoint is safe | `out` could not be opened again until then, which may be never on a slow disk. A kill within a shift still needs a list of how far it had come. The renames after the last checkpoint would never be made. In thought only. |
| **A call that acts at once, after a synced entry in a list** | A checkpoint keeps the list's length, and a restore undoes the rest, newest first. |

We expected the list to be shorter than the search. That was wrong: of the 470 lines that renames had cost, only about 130 were the search. The change adds some 330 lines to `src/checkpoint/`.

## The list

There is one kind of entry: a rename to a free name. A removal is a rename into `.landfall`, and so is the replacing of a file. Notes move in the same way, so an undo brings back each file's first length and last writer.

Each entry is synced before its rename, and each undoing before its entry is dropped. So only the last entry is in doubt, and it was made if its target exists.
Any other target that is missing was taken by somebody, and the restore refuses before it touches that name. For that, each call ends with an entry that moves only a note or goes into `.landfall`.
One sync for a whole call would not do: after "`to` goes away, `from` becomes `to`", a `to` exists both before the first step and after the second.

`restart.registered.CutRenames` kills a rank at every sync of a shift, and at the same sync of its undoing.

| Where to keep it | Outcome |
|---|---|
| Beside each file | Renames between folders need one order, and a restore without a checkpoint does not know the folders. |
| With the checkpoints | It would be copied and emptied with them. But every restore would look there, and a restart from memory must go on over a stalled disk. |
| **In the working folder** | A checkpoint names it, so a shift may work elsewhere. A run without a checkpoint must start in the same place. |

The list has a note like any registered file, which fences replaced ranks. What was removed is deleted once two later checkpoints are safe, since the disk keeps two. To learn that, a checkpoint with a folder takes one more small allreduce.
A list that has dropped entries belongs to a run that had checkpoints on disk. If a later run finds none, its user has begun again, and nothing is undone. Otherwise it is undone, and what that run wrote is set aside.

## What stays a rule

| Case | Why no code can close it |
|---|---|
| The program itself renames a finished file, and never uses the name again | On disk that is an archiver's or a user's `mv`, which must not end a forecast. The repeat finds the file missing, and the program's own check of `rename` shows it. |
| It renames after `leave`, or a file that is registered only by its path comes and goes between two checkpoints | No code of the library runs while the file is there, or after it is gone. |
| A header is flushed before joining, within 10 ms of the start | File times are that coarse, so a script may have written it just before. Later writes are told by their time, and joining waits out the tick. |
| A copy without `.landfall`, whose first renames all came after its checkpoint | If the copied files have no bytes under a registered name, the copy equals a whole one of a run that had not come so far, beside a user's files. |
| A run without a checkpoint starts again in another working folder | Nothing that it has names the first. |

A program that renames by itself is refused in an undisturbed run too. Faults cannot hide that: the last attempt makes every rename since its checkpoint, and `leave` checks them.

A file with bytes and no note is older data, unless the run was copied without its notes. A checkpoint now has the inode and birth of the run's first working folder. In any other, such a file is refused, and an empty note is the user's word that it is older.
