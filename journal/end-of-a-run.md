# Who marks a run as finished

## The problem

In 0.5.1 the ranks did. Node 0's writer renamed the lease to `finished` and made a file for each rank, which that rank removed at the end of `exit(0)`.
The launcher confirmed or revoked marks for programs that skipped `exit`, for filters behind pipes and for output servers. Testers still lost results with status 0:

| Fault | Result in 0.5.1, 3 of 3 runs |
|---|---|
| The power fails in the second member of an ensemble | The first is skipped, and its result files are empty. The mark was synced and the results were not. |
| The disk is full as `exit` flushes | The run is finished without results, and the same line is refused. |
| An output server dies under `mpirun`, or a kill comes with results in an `ofstream` | The run is finished without results. |

A rank cannot know whether its results are safe. Only whoever sees the last process end can.

## What was chosen

A job records `ended` as it leaves. That resumes like `released`, but lets a job of another name use the folder. `landfall run` or `landfall finish` renames it to `finished` after `sync`.
A rename needs no room, so a run can finish on a full disk.

| Question | Options | Choice |
|---|---|---|
| What to sync | `syncfs` of the working folder and the checkpoints' folder; `sync` | `sync`, since results may lie on a third file system, and `syncfs` of the working folder for its error. A run of two ranks with a folder took 0.3 s in all on a calm disk, and 3.3 s once beside eight builds. Runs without a folder sync nothing. |
| A finished line that is repeated | Run the rest again from the last checkpoint | No: results that are appended would be there twice. |
| | Let the first restore exit with 0 | No: output servers would hang in MPI, the preload's job would not leave, and `./model && convert` would convert twice. |
| | Skip any line whose hash is in the folder | No: members that name themselves from a variable have one line, so the second would be skipped. |
| | Skip if the job of that *name* is finished, and has that line's note | Chosen. The launcher looks before it starts anything if it has the name. Otherwise the ranks find out, and it kills them. Without the note, `spinup; experiment $1` would be skipped for its first job. |
| Members that a script skips in a later shift | Mark them when all ranks have asked `landfall finished` | No: the launcher may yet fail, and it needs a round of messages. |
| | Mark every job in the folder that has ended | No: an outer loop's member that failed after leaving would be marked by the next. |
| | `landfall finished` leaves the line's note, and the line's success marks all that have it | Chosen. |
| A script that hides a program's death | A rule for the manual | Only for filters and servers. The launcher still learns whether each program that had a job reached the end of `exit(0)`, and fails the run otherwise. That is 40 lines. |
| `LANDFALL_RERUN` | Keep its restart after a kill that follows `leave`, or make that the default with a folder | Removed. As a default it would append results twice with status 0. An ensemble that loops outside `landfall run` has no need of it, and `--resume-as` goes on from a finished run. |

The status 75 must reach spares and output servers too. It rides on the launchers' existing word of success.

## Wrong guesses

- At first each launcher marked the job of its own `--job`, so that spares would leave the line's note too. A line that uses no checkpoints, with the same variables exported, would then have marked a run that had failed after leaving.
- The mark went by the name alone. A run that had been superseded, and finished from memory, then marked its successor's claim. `restart.disk.Superseded` showed that, and the mark now needs the Job's id.
- A Job whose restore was refused also "ends". It must not be marked, or the refused line would get a note.

## What is left

- A job that its own program skips after a kill is seen by no later launcher, and stays `ended` until `landfall finish`. That errs on the safe side.
- A spare with another working folder has another line and no note. If the finished line is repeated there, it waits for the others until `--startup-timeout`.
- `until_done.sbatch` no longer looks whether the job had left before the time limit's signal. It queues itself once more, and the run goes on from its last checkpoint.
