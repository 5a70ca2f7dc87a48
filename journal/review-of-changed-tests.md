# Whether the changed tests and promises are as strict

By an independent checker (a model), who wrote none of the changes. It covers every change to an existing test, judge, planted bug, expected failure and promise, from `fcba93a1` to `a04bd285`.
The verdicts come from reading. The checker ran nothing, not even the edits below. All six were then made.

## Weaker

| Test | The real bug that now passes | Smallest edit |
|---|---|---|
| The judge of dead links | Its 5 s count from the first lost datagram, and the library decides when that is. A sender may stall without bound while all ranks wait in the call. One history of `faults.checker` pins that: all wait from 4 s, and an error at 9.99 s passes. | Count from the first loss, or from the last rank's entry into its failing call if that is sooner. |
| `network.Marks`, `MarksOfIpv6` | The bound grows with the library's own least round trip. If that wrongly includes the queue, a megabyte stays out under marks, and passes. The old test saw the long trains. Otherwise the new one is stricter. | Also demand under 256 KiB in flight. A round trip of 1.1 ms still fits. |
| The campaign's files other than `series` | After the first launch, any `.cut-N` passes. It may hold confirmed records, or come from a restart within a launch. The last comparison still finds lost records. | Once a checkpoint is kept, a cut must be the tail of a file that the last launch left, and lie beyond that checkpoint. |
| `Renames.test_a_copy_of_the_run_undoes_its_own` | A cut may hold any records, also confirmed ones. | Allow only steps 21 to 28. |
| The replacement of `stop-strands-two-jobs-that-share-a-file` | It is no replacement. The script wants the same line to go on (E1), or the first run refused. The new test wants the second run refused. No bytes are moved any more, but the run is still stranded. | Keep the new test. Add the script as an expected failure, and a row to the known issues. |
| The replacement of `spare-fails-repeat-of-finished-line` | One test has a spare, and another has a second working folder. None has both, which was the trigger. The gap is small. | One test with both. |

## As strict

| Test | Why |
|---|---|
| `drop_large`: 700 bytes, and the reversed history | The link is now really dead. A call that returns has not needed it, as promised. But no scenario has a link that passes only some fragments any more. |
| The campaign's `series` | A cut must be one tail of what the last launch left, beyond the kept checkpoint. That is all that the new rule allows. |
| `restart/sim/world.cpp` | Only a first attempt that inherits names may be small, and it still needs M nodes. A new run that starts small is caught. This judge does not check the wait of half of `--startup-timeout`. |
| `LateFinalize` | The stale file let rank 1 die too soon, by chance. The bug behind that was fixed, and a new case forces that order. The assertions are the same. |
| Margins in the tests of named arrays | Every element is still compared, now with the new promise. A margin has its cell's value there, so these tests cannot tell whose copy it got. That is left to `system.NamedArrays`. |
| The finished line: `Repeats`, `FullDisks`, `disk.C` and `Fortran`, `mpi_members`, `until_done` | They want exactly 73, or a failed Slurm job, and still that nothing runs. `Repeats` keeps all four forms of launch. |
| The replacement of `repeated-line-empties-finished-results` | It has the same trigger, and checks both results. It also checks the status, so it is stricter. |
| The replacement of `file-of-several-ranks-repeats-records` | It compares every byte after a kill, under the new recipe, also with MPI-IO. But the old recipe, in which all ranks waive, still repeats records with status 0. That needs an upgrade step. |
| `ends.Scripts`, `owners.Members` | Another name or line reaches the same checks. |
| `registered.Folders`, `named_arrays.Output` | They follow the new rules, and compare exact bytes. |
| Planted `dead_link_goes_unnoticed`, `a_twin_answers_for_a_holder`, `jobs_never_shrink` | The same bugs in the new code. The engines' test of links has a directed schedule of its own. |
| `AgreedVerdict`, `LeaseOfNode`, `HeldThreads`, the control fuzzer, the simulator's claims and starved ranks | They follow the code. No limit, seed or range changed. |
| Known `finished-says-no-*` | One repeat must now do, where three could. |
| Known `file-under-a-free-name-*`, removed | `Undoing` and `restart.filing` cover it. What is left has an expected failure, `fresh-working-folder-repeats-records`. |
| `sizes.Brinewave`, a message in `named_arrays.Refusals`, a text in `Halos` | Stricter: 500 steps again, and longer texts. |
| `.ci/run` | No test, limit or seed went. But the presets now take turns, and the tests that judge times run apart. So those meet less load. |

## Promises

`guarantees.md` promises no less. Its limit on 100,000 teams is narrower. Its row on dead links now admits that an engine's pause begins the count anew.
Other pages promise less:

| Promise | Now | In the authors' lists of changed promises |
|---|---|---|
| E5, R21 | A finished line exits with 73, and loops must ask first. This was decided. | Its tests |
| V1, X11 | A restore writes the margins. Fortran arrays that count from 1 need `first`. | Yes |
| E8, L12 | SIGUSR1 goes only to ranks that handle it or wait for it. | Yes |
| R7 | After a request to stop, a standard stream without a reader is dropped. | Yes |
| Q8, Q9 | Another run's bytes, and bytes without notes, are refused. They were set aside, and the run went on. | Its tests |
| Q1 | What a launch wrote after its last checkpoint goes to `.cut-N`, also if it left in good order. An extended run so loses its finished result. **This is a new bug,** with an expected failure. | No |
| Q5, Q21 | HDF5 and NetCDF-4 files are refused. So is overwriting the first 4 KiB or the saved end of a file that is cut. | No |
| Q11 | On FUSE, closed files are synced only as far as a search of 2 s gets. | No |
| D10 | A lost write on the output's file system, perhaps a stranger's, ends the run without a restart. | No |
| D4 | The checkpoint of a call that was cut short is written only if no restart could give it up. | No |
| E2, R9 | A failure after `leave` also restarts a job that has shrunk and not restored. A changed program ends the run. | No |
| R27 | With `--min-nodes`, `--predecessor-is-dead` needs N − M more launchers. | No |
| R30, R34 | A job of only some ranks leaves no slow machine, and grows only if it is the run's one such job. | No |
| J5 | The 5 s need the preload or a job **of all ranks**. Any joined job did before. | No |
| X6, G21 | A call that reads what an open step fills is refused, also a checkpoint. | No |
| Carried MPI calls | None under `--with-ft ulfm` | No |
| Checkpoints with restarts | They are refused if the hard `ulimit -n` is too low. | No |

Three texts say what is not so:

- `guarantees.md` says that the engines go on testing a dead link while a rank is paused. For a link that is dead only on a fabric they do not.
- `hosts.md` still says that SIGUSR1 reaches all ranks.
- `known-issues.md` and the README still list the file under a free name in its old form.
