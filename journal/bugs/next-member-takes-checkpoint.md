# An ensemble member restored the previous member's checkpoint

**Found by** an independent tester (a model), part: restarts.

**How it showed** A script ran one command line and then a plot for each member, and skipped what had
finished. After a fault in member 1's plot, member 2 ended with member 1's result and status 0.

**Cause** A finished Job's checkpoint went to any Job of the same command line and count, unless the very same
command line had joined again before the fault.

**Fix** A finished Job's checkpoint is handed out only with evidence that the script does not skip it
(`restart/job_register.cpp`): a rank's command had already succeeded, so no Job was to follow. (A second
kind of evidence [proved false](skipped-member-passes-checkpoint-on.md).)
Everything else is `mismatch`. A rank that has stayed on its machine must also have the same folder and input
file as the one that saved, which catches a script that skips the interrupted member.

**Tried and failed** Considered and not built: the folder as part of the Job's name. A spare may have other
paths, and members that share a folder would still mix. Nor the environment, which scripts change between
attempts for harmless reasons.

The first fix followed a Job's end only in the attempt that made its checkpoint. A member that finished in a
later attempt, without a restore or a checkpoint, still passed it on.
`test_a_job_that_finishes_without_restoring_does_not_pass_its_checkpoint_on` showed that.

**A later fix** The program counts like the folder and the input file. It is another if its path, its file and its build ID
all differ, as when members of one name are found through `PATH` or a link.

**Open in 0.4.1.** A script that skips the very Job that was interrupted, and then runs one with the same command lines, program,
folder and input file, passes the checkpoint on.

**Why no fix is possible** The launcher has three answers: the checkpoint, none, or an error. The next member must not get the
first. The interrupted Job, run again, must get just that: none would break P8, and an error ends a job that could have been
saved. So a fix needs something that the library can observe before it answers, and that differs between the two.

Let S be a script that skips member 1 and runs member 2, and let X be all that differs for the second process. Let T be a
script that runs member 1 again with that same X, where X has no bearing on the saved state. The two make the same calls,
with the same arguments, in the same surroundings. Only the meaning of X to the program differs, and that is not observable.
So X can be refused only if no working T has it. The manual has told users to keep the arguments, and then the folder and the
input file, and those are refused. Each other X has an ordinary T:

| X | S, which must not get it | T, which must |
|---|---|---|
| Nothing | A program that loops over members, and skips those with an output file | The same program, which skips none |
| A variable | `MEMBER=$m` | `LOG=log.$LANDFALL_RESTARTS` |
| A variable that also differed between earlier Jobs | The same, in a nested loop | `TMPDIR=$(mktemp -d)` for each Job |
| A here-document, a pipe, or the bytes of an input file that keeps its name | `member = $m` | `attempt = $LANDFALL_RESTARTS`, or a date in a comment |
| A file that the program opens | `cp member$m.nml input.nml` | Its own log or output, which has grown |
| Where the output goes, or a folder entered after the join | `> out.$m` | `> out.$LANDFALL_RESTARTS` |
| The arrays' contents before the restore | Another initial state | Random or unset contents, which the restore is to replace |
| A program built anew under one path | `make MEMBER=$m` | The user has rebuilt it while the job ran |
| The folder or input file of a rank that has moved to a spare, if no other rank's differs | `< input$m` on rank 0 | `< input.$HOSTNAME` |

Two of these at once prove no more: `SEED=$RANDOM` changes a variable and the initial state. Nor does what comes later, as by
then the member has written its result. Only the user knows which Jobs are one, and an argument is how to say it.

**Cost** `mismatch` for a program that changes its folder, input file or executable between attempts, and for a finished
Job that is run again after a fault between two Jobs.

**Closed** by [names](../job-names.md). A checkpoint belongs to a named job, and an ensemble without names fails at its second member. What
is left is a stated misuse, which that entry shows to be impossible to detect.

**Test** `restart.names`, above all `Ensembles.test_the_member_after_a_skipped_interrupted_one_gets_none` and `Unnamed`.
