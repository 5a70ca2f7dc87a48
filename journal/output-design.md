# Registered output: a run touches only what it can prove is its own

## The problem

Testers (models) broke "each record once and whole" in over 40 ways. Half needed no fault: five places each decided a file's fate, from paths, inodes and the text of the folder's name, and a restore cut lazily, as each file was registered again.

## Options

| Option | Outcome |
|---|---|
| Patch each case | The last round did, and called it done. |
| One journal for the run, with its checkpoints | There may be no folder, a restart must outlive a stalled one, a copy would claim the same files, and no journal sees another run's append. |
| **The run's identity with its checkpoints, and its journal with its files** | Built. |

## What was built

A launch is one `landfall run` with its restarts, or one job under another launcher.

1. **Only kin is undone:** the same job, in a launch that has claimed the folder. The writer gives those with its answer to `open`, and each checkpoint keeps them.
2. **Bytes are dropped only if the note names this launch.** Others go to `PATH.cut-N`. A job that cannot restart stamps a note that it finds.
3. **`decide_fate` alone decides,** without I/O. What does not match is left alone, and refused with a way on.
4. **A file is listed before its first write,** in the journal that had the renames. Entries are appended, each with a hash.
5. **A restore undoes the journals and then cuts the files, with votes between and after,** all before it touches the arrays.

| File | Job |
|---|---|
| `output_folder` | Which `.landfall` and which records may be trusted |
| `output_note` | Who wrote last, and how that one is related to us |
| `output_fate` | The table |
| `output_cut` | Marks, cuts and refusals |
| `output_journal` | The list, and its undoing |
| `output_writer` | Streams and descriptors |
| `outputs`, `outputs_moves`, `outputs_restore` | Registering and checkpoints; renames; restores |

## What changed from the design on paper

| The paper | Counter-example | Now |
|---|---|---|
| A copy of the checkpoints counts as a move. | A branch with other file names would cut its parent's series at its restore. The manual promised otherwise. | The checkpoint has its folder's path. If that is still there and is another, its launches are *parents*: their files are cut only as they are registered, and their journal is left. |
| One vote | A rank would stamp a file whose note another is just erasing, or delete what another has just put back. | Four: after each rank has noted what it has open, after the files that were begun last, after the journals, and after the cuts |
| The restore of output follows that of the arrays. | A refusal then left changed arrays. | It comes first, which costs another vote. |
| Trust `.landfall` if it is the parent folder's owner's. | Root would obey a user's list. | Compare with a file that we make there. |
| Only claims make kin. | One full disk would refuse every file of every rank, and a backup that is put back lacks the later claims. | A launch with our folder and our checkpoint's lineage is kin too. |
| Remove a file that the lost attempt made. | An empty file may be prepared, as by `lfs setstripe`, or by the program before its checkpoint. | Only if it is younger than both, by its birth time, or else its last change. |
| Cut at once, and nothing more. | A restart that appends to a finished file without registering it again would lose those records at the next restore. | Checkpoints go on watching every file that the restore has checked. |
| Take a journal over by writing it anew. | The lost attempt may have filled the disk, which only its undoing frees. | Only if its writer may be alive, or its end is torn. |
| The way on is a `touch`. | Under umask 002 that makes a note that is not trusted. | `install -m 600 /dev/null NOTE` |
| Rank r takes the journals of r + size. | Every rank would list the folder. | Rank 0 takes them all. |
| A later launch in another working folder only reads the journal. | None. It was simpler to keep the old rule. | It uses the old one if it has the same checkpoints' folder, and no copy of it. |

Two mistakes of mine were caught by old tests. I sent every stream to its file's end after a cut, so a Fortran unit that was to replace an old file appended to it. And I let `leave` settle a file whose registering had just been refused, which took it over; that one I found by reading.

**The code did not get shorter.** The paper expected 150 lines less. The files `output*` grew from 1,572 lines to about 2,500.
`recall`, the ties to sizes, the stays and the list of ousted runs did go. But the checks of trust, two stored formats, parents and the journal's search cost more than those.

## Costs

- A launch that follows a killed one leaves `.cut-N` files. A restart within a launch leaves none.
- A rank's journal takes 7 syncs to make. A new file takes 4, where it took 3. A checkpoint takes no more than before. This is counted from the code: 1,024 ranks were not timed.
- A restore has five more votes, and reads 4.5 KiB and a note for each file of its checkpoint.
- Each launch without a folder leaves its journals in `.landfall`.

## Tests

`restart.OutputFate` tries the table. `restart.filing` draws appends, renames and removals, and kills the model before its syncs, renames, cuts and unlinks, again in the restore. Between launches it moves, copies, and lets a stranger write.
It also shuts an ext4 image down at such a call. It passed each seventh call of 12 further seeds, and found nothing: the holes below needed folders, users and ranks that it does not vary.
It has no branches or other sizes, which only directed tests cover. No sync was left out to see it fail.

A first tester found [over a dozen holes](bugs/holes-in-the-new-design-of-output.md) within half an hour.

## Open

- A rank that is paused between reading a note and writing it can still overwrite its successor's, which ends that job loudly. The same gap lies before each cut and undo. Closing it needs every change to go by a path that a successor can take away.
- A name that passes between two ranks after a checkpoint is a race if both have renamed or removed since.
- If `.landfall` is removed from a run whose checkpoint has no file, nothing shows that, and a file that was begun since counts as older data.
- If the working folder is gone or cannot be written to, there is no journal, and a file under a free name keeps the lost attempt's records. A refusal would stop every run in fresh scratch folders, and a search of the notes has each rank read those of all.
- An uncut file that had a header as it was first registered is not removed by a restore, since nothing shows who made it.
- A checkpoint looks at every file that was ever registered. Forgetting finished ones would need their marks in their notes.
- An uncut Fortran unit that is opened *before* a restore on another machine is not found by `inquire(file=)`.
