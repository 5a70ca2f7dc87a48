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

**Open.** A script that skips the very Job that was interrupted, and then runs one with the same
command lines, folder and input file, shows the launcher just what a script shows that runs the interrupted
Job again. That one must get the checkpoint. A variable does not
tell them apart either: `MEMBER=$m ./model` after a skip, and `LOG=log.$LANDFALL_RESTARTS ./model` or a `TMPDIR` from `mktemp`
in a script that skips nothing, each show one Job in each attempt and one changed value. The manual has always allowed the second,
and a refusal would lose its checkpoint. A variable that differs between the Jobs of one attempt would be evidence, but where
such Jobs came before the interrupted one, the next member is refused already by its count. See `known.skipped-interrupted-member-passes-checkpoint-on`.

**Cost** `mismatch` for a program that changes its folder or input file between attempts, and for a finished
Job that is run again after a fault between two Jobs.

**Test** `restart.checkpoints.Ensembles`:
`test_the_member_after_an_interrupted_plot_does_not_get_the_last_ones_checkpoint`,
`test_a_fault_between_two_members_leaves_the_second_without_the_firsts_checkpoint` and
`test_the_member_after_a_skipped_one_is_known_by_its_folder_or_input`.
