# Whether the tests that the four rules replaced are as strict

By an independent reviewer (a model), who wrote none of the changes. It covers the tests of restarts, output, launching, MPI, the fabric and known bugs, from `fd5331a3` to `4b3de13c`.
Verdicts come from reading the differences. Only the added tests were run.

## Lost cover that hid a fault

| Deleted test | What happened at `64a796fb` |
|---|---|
| A failed asynchronous Fortran write ends the attempt | On a registered unit and a full disk, the checkpoint hung in `INQUIRE`. [An old bug](bugs/failed-asynchronous-io-hangs-after-checkpoint.md) was back. |
| `until_done.sbatch` beside other jobs in its folder | Beside a finished job of another name, it exited with 0 and ran nothing. Only its comment and the changelog forbade a shared folder. |

Both are fixed, with tests in `restart.units.FullDisks` and `launch.until_done.Requeues`.

## Weaker, and made strict again

| Test | Gap | Now |
|---|---|---|
| The campaign's pattern, narrowed after seed 25 | Right, since `.cut-1` is documented, but any such file then passed. | One may appear only while no checkpoint is sure to be on disk, and holds a start of the series. No series may be missing, and a stopped run has no mark. |
| The harness's variables | With `LANDFALL_DIFFERENT_COMMANDS` on, no test of `--hosts` compared commands. | It is off there. `restart.run_ids`, `restart.names` and `restart.owners` hold the other defaults. |
| Fortran's input | Nothing showed that a checkpoint leaves it in place, or passes a thread that waits for it. | `restart.checkpoints.Fortran` |
| A static libgfortran | Only its log was tested. | `restart.units.Kills` |
| A full disk | No registered C or C++ stream failed in the checkpoint's own flush. | `restart.registered.Losses` |
| Unnamed members that differ in folder or input | Only single jobs were refused beside a folder. | `restart.owners.Members`. Under one name they are one job, by a rule of the manual. |

## Weaker, and left so

- The disk simulator marks a run only where storage cannot fail. Its judge never demanded a mark otherwise, but writing one no longer meets a fault.
- No test has a checkpoint beside a thread that opens, closes or writes Fortran units, or beside an asynchronous read.
- The power cuts of `restart.results` and `restart.registered` have no control which shows that unsynced bytes are lost.

## As strict, or rightly removed

| Change | Verdict |
|---|---|
| `succeeds` expects 75 after the step `unfinished` | Stricter: it takes exactly one status. |
| `test_exits.py`, `test_ends.py`, `test_mpi_members.py` | What went was the ranks' marks, `LANDFALL_RERUN` and `--after-success`. Each changed answer now says "not finished", or needs the caller's mark. |
| The Fortran power cut's control | Sound. No assertion changed, and the wait makes the loss certain. |
| Identity by input, folder and build ID, and the watches of libgfortran and `std::cout` | Gone with their code. |
| 20 scripts of known bugs | Each is a regular test or a rule of the manual, or went with the watches. For the stopped neighbour of `until_done.sbatch`, see above. |
