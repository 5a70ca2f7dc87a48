# The wrong answers of 0.5.1

The README of 0.5.1 had 17 lines under "Wrong answers and lost data". The aim was that none stays: each is fixed, or is a rule of the manual because it is a compiler's bug,
the program's own mistake or proved impossible. A model that wrote none of the fixes went through them against the manual and the tests. **Three remainders are neither,**
and stay among the [known issues](../docs/known-issues.md). Each ends in an error, and none gives a wrong byte.

| | The line | Verdict | Tests |
|--:|---|---|---|
| 1 | gfortran passes wrong elements | [Rule](../docs/c-and-fortran.md#limits-of-gfortran): a compiler's bug | `known.fortran-errs-without-landfall` |
| 2 | A stale `lf_array` | The same rule: a dangling pointer, or invalid Fortran | `known.fortran-kept-array-outlives-copy` |
| 3 | GCC overlooks an array of pointers | Fixed. It does not compile. | `PointerFree.RefusesAnArrayOfPointersThatNoAggregateShows` |
| 4 | Two jobs with one name, or none | Fixed for none, which a script's job may no longer have. One name twice is [the program's mistake](../docs/checkpoints.md#what-a-restore-gets), which [nothing can show](job-names.md#what-no-rule-can-prevent). | `restart.names.Unnamed`, `.Misuse` |
| 5 | Two runs with one id | Fixed for different commands. Equal ones are [the operator's mistake](../docs/launching.md#run-ids). | `restart.run_ids.Commands` |
| 6 | A replaced machine writes | Fixed for registered files that it has open. A file that it opens anew is a [rule](../docs/output.md#a-machine-that-was-replaced), since [no code runs before a waking rank's own](output-at-checkpoints.md#fencing). | `restart.registered.Replacements` |
| 7 | New launchers begin afresh | Fixed with a folder, which is now the default demand. Without, it is [impossible](first-start.md#what-stays-a-limit), and [the operator must say so](../docs/launching.md#the-first-start). An untrue `--predecessor-is-dead` is the operator's mistake. | `restart.run_ids.FirstStarts`, `restart.new_launchers.AllNew` |
| 8 | A machine loses its vote | [Rule](../docs/restarts.md#starting-a-launcher-again): the survivors cannot tell it from a cut. **The part on a failed `/var/tmp` stays open.** | `KnownIssues.APairDoesNotReplaceMachine1Unaided`, `.ADeadDiskStopsAChangeOfMembersThatNeedsItsVote` |
| 9 | Both holders are lost | [Rule](../docs/restarts.md#limits): two losses, after which the older checkpoint [could break P8](bugs/restored-checkpoint-disowns-earlier-copies.md). **The heir without memory stays open.** | `KnownIssues.ACheckpointThatAllSurvivorsStoredHidesTheOneBefore`. None shows the heir. |
| 10 | Unpacked folders of 0.5.0 | Fixed. They are refused until `--resume-as`. | `restart.owners.CopiesWithoutClaims` |
| 11 | "Finished" without results | Fixed, since [no rank marks a run](end-of-a-run.md). A script that hides a filter's or a server's status is [its own mistake](../docs/endings.md#results). | `restart.exits.Servers`, `.JobsInTurn`, `restart.results.PowerCuts` |
| 12 | A checkpoint over lost output | Fixed for registered files, cut lines included, and any other open file is refused. What gfortran drops unseen is [its bug](../docs/c-and-fortran.md#output). Standard output and filters are [a log](../docs/output.md#standard-output), so results there are the program's mistake. | `restart.registered.Restarts`, `.Losses`, `.Refusals`, `restart.units.FullDisks` |
| 13 | An ended PE loses an `ofstream` | [Rule](../docs/openshmem.md#how-a-program-ends): the job has failed or was told to exit, and only the program can flush that stream safely. | `known.shmem-thread-loses-buffered-output`, `known.foreign-launcher-kills-pes-unflushed` |
| 14 | A PE ends within a Fortran statement | The same rule: the statement holds the lock that a flush needs. | `known.busy-fortran-unit-blocks-last-flush` |
| 15 | MPICH 5's late finalize | [Fixed](late-finalize.md), unless a rank drops the launcher's `LD_PRELOAD` or the installation's path has a space. [The manual](../docs/mpi.md#under-landfall-run) has both. | `restart.mpi_endings.LateFinalize` |
| 16 | Survivors fail different steps | Impossible [in general](agreed-verdict.md#a-hidden-queue-must-split-some-step). **Two cases are [not proved forced](bugs/avoidable-splits-under-loss.md), and stay open.** Both lie far below the floor of 10 Mbit/s. A decision of which a long path loses every copy is listed with them. | `sim.unseen_verdict.split`, `sim.choked_verdict_16.split`, `sim.directed.far_decision_lost` |
| 17 | A paused virtual machine passes a step | [Impossible](bugs/woken-node-passes-step-that-failed.md), and [a limit of P6](../docs/guarantees.md#p6-survivors-fail-the-same-step) | `known.woken-node-passes-step-that-failed` |

## Close calls

- **Line 16** was first taken off the list as a limit of P6. That would have made the promise weaker below the floor, without a proof. The guarantees describe it, and it is back on the list, under slow networks.
- **Line 6** first left out files that cannot be cut back, with a reason but no proof. They are now fenced too. A file that several ranks write must be waived, so it is not.
- **Line 6** has a further case that could be mended: without a folder, a cut-off program that has left its job [is not paused](bugs/cut-off-leaver-writes-beside-successor.md).
  A waking rank can spoil the same files whatever the launcher does. So the rule is needed anyway, and a program that keeps it is safe from both.
- **Line 12** is partly met by promising less. 0.5.1 saw most of what a parted `std::cout` dropped, and 0.6.0 does not look. The changelog says so.
