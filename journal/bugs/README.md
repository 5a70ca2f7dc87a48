# Bugs

One entry for each bug that was found since 0.4.0: who found it, how it showed, its cause, the fix and its cost,
and the test. All testers were models.

## Open, in whole or in part

The [known issues](../../docs/known-issues.md) say how to avoid them, or link to the rule of the manual that does.

| Entry | Bug |
|---|---|
| [arrays-are-taken-for-what-they-are-not](arrays-are-taken-for-what-they-are-not.md) | Arrays of another form are taken with success |
| [batch-script-without-exec-loses-the-stop](batch-script-without-exec-loses-the-stop.md) | A batch script without `exec` loses the checkpoint of a stop |
| [checkpoint-kills-engine-under-address-limit](checkpoint-kills-engine-under-address-limit.md) | Under `ulimit -v`, a checkpoint kills the engine |
| [costs-that-outgrow-the-work](costs-that-outgrow-the-work.md) | Four costs grow faster than the work |
| [coupled-jobs-restart-at-different-steps](coupled-jobs-restart-at-different-steps.md) | Two coupled jobs restart at different steps |
| [fabric-backlog-makes-errors-late](fabric-backlog-makes-errors-late.md) | The job's own backlog on a fabric made errors late |
| [files-that-cannot-be-kept](files-that-cannot-be-kept.md) | Files that no restore can put back were accepted |
| [finalize-beside-plain-join-hangs-job](finalize-beside-plain-join-hangs-job.md) | `MPI_Finalize` on one rank hangs a job that `lf_join` has formed |
| [finished-line-gives-status-0](finished-line-gives-status-0.md) | The line of a finished run gave status 0 without running |
| [finished-mark-misleads](finished-mark-misleads.md) | The launcher misjudged whether a line had finished |
| [heavy-loss-splits-a-step-now-and-then](heavy-loss-splits-a-step-now-and-then.md) | At 40% loss, survivors split a step in one schedule of a thousand |
| [holes-in-the-new-design-of-output](holes-in-the-new-design-of-output.md) | Holes in the new design of registered output |
| [hosts-never-takes-rebooted-machine-back](hosts-never-takes-rebooted-machine-back.md) | `--hosts` does not start a lost launcher again |
| [other-users-notes-folder-overwrites-private-file](other-users-notes-folder-overwrites-private-file.md) | Another user's `.landfall` made a job overwrite a private file |
| [output-is-lost-behind-a-checkpoint-on-disk](output-is-lost-behind-a-checkpoint-on-disk.md) | Closed files were lost behind a checkpoint on disk |
| [output-server-turns-off-step-timeout](output-server-turns-off-step-timeout.md) | An output server turns off `--step-timeout` |
| [preload-refuses-jobs-of-different-names](preload-refuses-jobs-of-different-names.md) | The preload refuses programs whose `LANDFALL_JOB` differs |
| [restart-runs-rebuilt-program-in-silence](restart-runs-rebuilt-program-in-silence.md) | A restart ran a program that had been built anew |
| [short-pauses-hide-dead-link](short-pauses-hide-dead-link.md) | Short pauses of a rank hid a dead link |
| [should-stop-delays-end-of-failed-mpi-job](should-stop-delays-end-of-failed-mpi-job.md) | `should_stop` delays the end of a failed MPI job |
| [waits-for-a-core-add-up](waits-for-a-core-add-up.md) | Waits for a core added up to a false silence |
| [spare-replaces-wrong-machine-of-mpi-job](spare-replaces-wrong-machine-of-mpi-job.md) | A spare replaces the wrong machine if a job has its own numbers |
| [stop-requests-are-lost](stop-requests-are-lost.md) | A request to stop was forgotten, or killed ranks |
| [stop-strands-two-jobs-that-share-a-file](stop-strands-two-jobs-that-share-a-file.md) | A stop strands two jobs that share a file |
| [engine-without-a-core-at-its-deadline](engine-without-a-core-at-its-deadline.md) | Survivors differ if an engine waits for a core as its verdict is due |
| [avoidable-splits-under-loss](avoidable-splits-under-loss.md) | Survivors failed different steps, where a better verdict could have agreed |
| [burst-overflows-small-socket](burst-overflows-small-socket.md) | On a path of milliseconds, a burst may overflow a small socket buffer |
| [busy-fortran-unit-blocks-last-flush](busy-fortran-unit-blocks-last-flush.md) | A busy Fortran unit blocked a PE's last flush |
| [cold-start-overhead](cold-start-overhead.md) | A cold start on a long path sends over 10% more datagrams than blocks |
| [coordinators-hold-both-copies](coordinators-hold-both-copies.md) | Two coordinators could hold both copies of a piece |
| [create-from-group-fails-under-landfall-run](create-from-group-fails-under-landfall-run.md) | Open MPI 5's `MPI_Comm_create_from_group` fails under `landfall run` |
| [dead-card-takes-default-route](dead-card-takes-default-route.md) | The datagrams of a card that is down leave by the default route |
| [dead-link-error-late-under-loss](dead-link-error-late-under-loss.md) | Under heavy loss, the error for a dead link can be late |
| [dead-local-disk-loses-machine](dead-local-disk-loses-machine.md) | A machine whose `/var/tmp` had failed was lost at the next restart |
| [destructor-without-memory-ends-process](destructor-without-memory-ends-process.md) | With a full heap, the destructors of a job, plan or team ended the process |
| [fault-between-jobs-is-not-restarted](fault-between-jobs-is-not-restarted.md) | A rank that dies between two jobs of a script is restarted only if the others hurry |
| [finished-says-no-for-ever-after-kill-between-jobs](finished-says-no-for-ever-after-kill-between-jobs.md) | After a kill between two named jobs, landfall finished keeps saying no |
| [first-echo-makes-error-late](first-echo-makes-error-late.md) | The wait for a first echo can put an error just past 5 s, now only after a cut |
| [fixed-ports-collide-behind-a-gap](fixed-ports-collide-behind-a-gap.md) | Under `--port`, a job collided with a later one once an earlier one had left |
| [fortran-compiler-passes-wrong-elements](fortran-compiler-passes-wrong-elements.md) | gfortran gives a procedure other elements than the argument names |
| [fortran-imaginary-parts-crash-compiler](fortran-imaginary-parts-crash-compiler.md) | gfortran 12 crashes on `z%im` in a collective or plan |
| [fortran-kept-array-outlives-copy](fortran-kept-array-outlives-copy.md) | An `lf_array` is stale where gfortran leaves a pointer stale |
| [fortran-parameterized-array-through-bind-c](fortran-parameterized-array-through-bind-c.md) | A parameterized type's array gives other elements through a `bind(c)` procedure |
| [fortran-parameterized-component-refused-by-leftover](fortran-parameterized-component-refused-by-leftover.md) | A parameterized type's array may be refused, by what its memory held before |
| [fortran-section-of-strings-moves-other-elements](fortran-section-of-strings-moves-other-elements.md) | A section of strings of deferred length moves other elements |
| [global-exit-0-hangs-in-mpi-finalize](global-exit-0-hangs-in-mpi-finalize.md) | After `shmem_global_exit`, `MPI_Finalize` at exit waited for a PE that computed |
| [group-signal-arrives-twice](group-signal-arrives-twice.md) | A signal for the whole process group reaches each rank twice |
| [half-closing-proxy-loses-failure](half-closing-proxy-loses-failure.md) | A proxy that closed only a joining launcher's side lost its failure |
| [half-greeting-on-fabric-port-ends-job](half-greeting-on-fabric-port-ends-job.md) | Half a greeting on a fabric's port ends the job |
| [handled-shortage-shields-bad-machine](handled-shortage-shields-bad-machine.md) | After a handled `out_of_memory`, a crash counted against the wrong machine |
| [hidden-queue](hidden-queue.md) | A queue that nobody sees makes a slow node look cut off |
| [idle-thread-loses-survivors-destructors](idle-thread-loses-survivors-destructors.md) | Under `mpirun`, a failing PE with an idle thread cost the others their destructors |
| [incast-on-very-slow-port-taken-for-dead-link](incast-on-very-slow-port-taken-for-dead-link.md) | Dozens of senders to a port of 2 Mbit/s with a short queue took a live link for dead |
| [ipv6-second-card-is-never-used](ipv6-second-card-is-never-used.md) | Over IPv6, the second card of a subnet is never used |
| [jobs-in-turn-stall-under-mpirun](jobs-in-turn-stall-under-mpirun.md) | Under Open MPI's mpirun, jobs in turn stop starting after some dozens |
| [jobs-of-sub-communicators-collide-on-fixed-ports](jobs-of-sub-communicators-collide-on-fixed-ports.md) | Jobs of sub-communicators collided on fixed ports |
| [join-fails-after-mpi-finalize](join-fails-after-mpi-finalize.md) | Under mpirun or srun, joining after MPI_Finalize failed now and then |
| [judges-fault-lawful-schedules](judges-fault-lawful-schedules.md) | The simulator's judges fault some schedules that keep the promises |
| [last-checkpoint-shields-machine-short-of-memory](last-checkpoint-shields-machine-short-of-memory.md) | A checkpoint between `out_of_memory` and giving up sends the spare to a healthy machine |
| [late-errors-behind-slow-port](late-errors-behind-slow-port.md) | Behind a slow port or on a long path, an error may come later than the delay explains |
| [late-errors-miss-their-bounds](late-errors-miss-their-bounds.md) | Some errors that are known to be late are later than their stated bounds |
| [long-mmap-holds-back-error](long-mmap-holds-back-error.md) | A long `mmap` holds back the error of a PE whose static variables a lane is writing |
| [lossy-link-between-two-cuts-ends-job](lossy-link-between-two-cuts-ends-job.md) | Two short cuts of a lossy link counted as one |
| [lossy-verdict-is-late](lossy-verdict-is-late.md) | On a lossy path the error is late if dozens of small reductions are open |
| [lost-vote-for-dropped-plan-ends-job](lost-vote-for-dropped-plan-ends-job.md) | A dead link that no call needed ended the job, after a mismatch on a dropped plan |
| [missing-page-holds-step](missing-page-holds-step.md) | A page that never comes holds its step without an error |
| [mixed-testall-overlooks-failed-request](mixed-testall-overlooks-failed-request.md) | A mixed `MPI_Testall` overlooked a failed request |
| [move-harms-sound-job](move-harms-sound-job.md) | A move from a slow machine could end a job that would have finished |
| [moved-launcher-lost-after-host-0-is-gone](moved-launcher-lost-after-host-0-is-gone.md) | Once the rendezvous host is lost, a launcher that returns at a new address never meets the job |
| [mpi-member-that-gives-up-behind-tee-counts-as-finished](mpi-member-that-gives-up-behind-tee-counts-as-finished.md) | Behind a pipe, an MPI member that gave up counted as finished |
| [mpich-4-hangs-in-finalize](mpich-4-hangs-in-finalize.md) | MPICH 4 over UCX's TCP can hang in `MPI_Finalize` |
| [notes-pile-up](notes-pile-up.md) | Runs that had ended left notes in `/var/tmp` |
| [only-launchers-watch-plain-mpi](only-launchers-watch-plain-mpi.md) | Only the launchers watch an MPI program without the preload |
| [other-users-call-ends-job-without-mpi](other-users-call-ends-job-without-mpi.md) | Another user's empty call to MPI's port ended a job that used no MPI |
| [own-handler-hangs-in-mpi-call](own-handler-hangs-in-mpi-call.md) | Under `mpirun`, ranks with their own error handler hang in MPI's calls after a cut |
| [pair-does-not-outlive-reboot](pair-does-not-outlive-reboot.md) | A job of two nodes did not outlive the reboot of one |
| [paused-rank-not-named-on-long-path](paused-rank-not-named-on-long-path.md) | On a path of over a second, the error for a paused rank may name only its node |
| [pe-failing-in-a-thread-hangs-in-mpi-finalize](pe-failing-in-a-thread-hangs-in-mpi-finalize.md) | A PE whose second thread exits with an error hangs in `MPI_Finalize` |
| [pending-send-is-slow-beside-busy-processes](pending-send-is-slow-beside-busy-processes.md) | Beside busy processes, a carried call with a pending send is slow |
| [plain-data-is-refused](plain-data-is-refused.md) | Some types without a pointer need `kIsPlainData` |
| [pmix-join-waits-30-s-for-a-rank-that-left](pmix-join-waits-30-s-for-a-rank-that-left.md) | Under `mpirun`, a join waited 30 s for a rank that had exited |
| [put-races-with-mprotect-and-kills-pe](put-races-with-mprotect-and-kills-pe.md) | A put that raced with its target's `mprotect` could kill that PE |
| [read-only-disk-erases-vote-and-trace](read-only-disk-erases-vote-and-trace.md) | A successor on a read-only disk erased its vote and trace |
| [restored-checkpoint-disowns-earlier-copies](restored-checkpoint-disowns-earlier-copies.md) | After a restore, the earlier copies of a checkpoint did not count |
| [resumed-launcher-holds-back-errors](resumed-launcher-holds-back-errors.md) | After a suspension, one silent launcher held back all errors for 6 s |
| [rounds-end-job-under-address-limit](rounds-end-job-under-address-limit.md) | Under `ulimit -v`, a preloaded call in rounds can end the job instead of failing alone |
| [serialized-wait-stalls-mpi](serialized-wait-stalls-mpi.md) | A joined rank never moved MPI under MPI_THREAD_SERIALIZED |
| [shmem-misuse-loses-output-under-mpirun](shmem-misuse-loses-output-under-mpirun.md) | After a PE's misuse under `mpirun`, the others lost their output |
| [shmem-thread-loses-buffered-output](shmem-thread-loses-buffered-output.md) | A PE with another thread lost its Fortran and `ofstream` output |
| [spare-keeps-job-from-disk](spare-keeps-job-from-disk.md) | A spare that outlived all members kept the job from its disk |
| [stale-trace-refuses-run-after-success](stale-trace-refuses-run-after-success.md) | A trace on a read-only disk refused the run after a success |
| [stalled-timeline-slows-steps](stalled-timeline-slows-steps.md) | A stalled timeline disk holds a job to ten steps a second |
| [starved-fault-tests-miss-their-times](starved-fault-tests-miss-their-times.md) | Three fault tests missed their times under TSan on starved cores |
| [step-timeout-brings-no-restart](step-timeout-brings-no-restart.md) | `--step-timeout` did not always restart a job that hung |
| [stopped-mpi-rank-shows-after-a-minute](stopped-mpi-rank-shows-after-a-minute.md) | Without the preload, a stopped MPI rank showed only after a minute |
| [strays-pass-for-hearing](strays-pass-for-hearing.md) | A few stray copies gave a deaf node a sign of life |
| [suspended-job-with-output-server-is-ended](suspended-job-with-output-server-is-ended.md) | A suspended job with an output server was ended |
| [undumpable-rank-hides-deadlock](undumpable-rank-hides-deadlock.md) | A deadlock is not reported if a rank is not dumpable and has an idle thread |
| [very-slow-unwinding-shows-as-mismatch](very-slow-unwinding-shows-as-mismatch.md) | An exception that takes over 30 s to reach the `Job` shows as `mismatch` first |
| [wait-for-signal-taken-for-deadlock](wait-for-signal-taken-for-deadlock.md) | A `wait_until` on a word that a signal handler will set is taken for a deadlock |
| [waiting-rank-undoes-affinity](waiting-rank-undoes-affinity.md) | A waiting rank can undo a new affinity |
| [woken-node-passes-step-that-failed](woken-node-passes-step-that-failed.md) | A machine that woke from a pause passed a barrier that had failed on all others |

## Fixed

| Entry | Bug |
|---|---|
| [abandoned-trial-forgets-dead-interface](abandoned-trial-forgets-dead-interface.md) | Rival plans made the launchers forget a dead link, or never agree |
| [blocks-land-in-unsent-part-of-send](blocks-land-in-unsent-part-of-send.md) | In place, blocks land in a part of `send` that the program still fills |
| [calls-overlook-open-steps](calls-overlook-open-steps.md) | Calls overlook the open steps that use their memory |
| [complex-sum-matches-real-one](complex-sum-matches-real-one.md) | A sum of n complex numbers matches one of 2n reals |
| [cut-off-ranks-run-beside-next-attempt](cut-off-ranks-run-beside-next-attempt.md) | A cut-off rank ran beside the next attempt, after another launcher had left and returned |
| [destructor-goes-on-after-many-restarts](destructor-goes-on-after-many-restarts.md) | After more restarts than `--max-restarts`, a program went on from a destructor that had failed to leave |
| [dying-machine-costs-more-than-a-silent-one](dying-machine-costs-more-than-a-silent-one.md) | A dying machine cost a second more than a silent one |
| [ensemble-script-fails-on-fewer-nodes](ensemble-script-fails-on-fewer-nodes.md) | The manual's script for ensembles failed once the job had shrunk |
| [error-in-collective-has-no-step](error-in-collective-has-no-step.md) | An error within a collective names no step |
| [file-under-a-free-name-keeps-lost-records](file-under-a-free-name-keeps-lost-records.md) | A file that a restart did not open again kept the lost attempt's records |
| [given-up-checkpoint-comes-back](given-up-checkpoint-comes-back.md) | A checkpoint that a restart had given up came back from the disk |
| [halo-steps-are-taken-for-a-hang](halo-steps-are-taken-for-a-hang.md) | `--step-timeout` takes a model of halo steps for hung |
| [heir-lacks-memory-to-restore-on-fewer-nodes](heir-lacks-memory-to-restore-on-fewer-nodes.md) | An heir kept all pieces in a job of another size, and had no memory to restore |
| [hosts-finishes-before-its-output-is-synced](hosts-finishes-before-its-output-is-synced.md) | Under `--hosts`, a run finished before the command's own output was synced |
| [inherited-pieces-starve-the-restore](inherited-pieces-starve-the-restore.md) | An heir kept both copies of each piece, and had no memory left for the restore |
| [interface-down-uses-last-restart](interface-down-uses-last-restart.md) | An interface that went down as the ranks joined used a restart |
| [land-holes-lose-the-run-under-min-nodes](land-holes-lose-the-run-under-min-nodes.md) | A size that could not restore used up the run |
| [lane-is-stuck-while-it-connects](lane-is-stuck-while-it-connects.md) | A lane is taken for stuck while it connects |
| [launchers-hear-nothing-of-a-partial-job](launchers-hear-nothing-of-a-partial-job.md) | The launchers heard of no checkpoint of a job with only some of their ranks |
| [leave-waits-for-writer-through-a-fault](leave-waits-for-writer-through-a-fault.md) | `leave` waited for its writer through a fault |
| [listing-calls-sound-folder-damaged](listing-calls-sound-folder-damaged.md) | The listing called a sound folder damaged, for a user who may only read it |
| [min-nodes-loses-checkpoint-of-shut-down-launchers](min-nodes-loses-checkpoint-of-shut-down-launchers.md) | With `--min-nodes`, an heir of all other members was too few to go on |
| [missing-syncs-around-checkpoints](missing-syncs-around-checkpoints.md) | Three more syncs were missing behind a checkpoint on disk |
| [negative-steps-never-give-restarts-back](negative-steps-never-give-restarts-back.md) | No step was progress after a negative one |
| [option-is-taken-for-a-folder](option-is-taken-for-a-folder.md) | Two slips in `--checkpoint-dir` made a folder of the wrong name |
| [partial-job-counts-as-a-watch](partial-job-counts-as-a-watch.md) | A job of only some ranks counted as a watch on all of MPI's world |
| [path-that-drops-large-datagrams-uses-all-restarts](path-that-drops-large-datagrams-uses-all-restarts.md) | A path that dropped large datagrams used all restarts |
| [preload-copies-and-ulfm](preload-copies-and-ulfm.md) | The preload kept or made needless copies, and defeated ULFM |
| [programs-that-worked-in-0.5.1](programs-that-worked-in-0.5.1.md) | Two programs that worked in 0.5.1 crashed or did not start |
| [purged-folder-begins-afresh](purged-folder-begins-afresh.md) | A run began afresh after a purge of old files |
| [rank-ended-after-mpi-finalize](rank-ended-after-mpi-finalize.md) | A rank was ended 250 ms after a failure, though it had left MPI since |
| [restart-changes-modes-of-fortran-unit](restart-changes-modes-of-fortran-unit.md) | A restart changed a Fortran unit's modes, and two checks of units were wrong |
| [restart-during-remount-ends-disk](restart-during-remount-ends-disk.md) | A restart while the disk was unmounted ended its use for good |
| [restart-needs-more-than-its-checkpoint](restart-needs-more-than-its-checkpoint.md) | A restart needed descriptors, threads or room that its checkpoints had not |
| [restore-leaves-lost-attempts-output](restore-leaves-lost-attempts-output.md) | A restore left output of the lost attempt |
| [restore-loses-boundary-values-in-margins](restore-loses-boundary-values-in-margins.md) | A restore loses the boundary values in an array's margins |
| [restore-of-a-part-destroys-the-checkpoint](restore-of-a-part-destroys-the-checkpoint.md) | A restore of a part replaces the checkpoint by that part |
| [returned-halo-needs-its-link](returned-halo-needs-its-link.md) | A halo step that has returned still needs its links |
| [runs-take-each-others-output](runs-take-each-others-output.md) | A run took another's files, or did not know its own |
| [shrunken-run-cannot-resume-after-power-cut](shrunken-run-cannot-resume-after-power-cut.md) | A run that had shrunk needed all its machines after a power cut |
| [shutdown-ends-run-that-has-its-restart-back](shutdown-ends-run-that-has-its-restart-back.md) | SIGTERM cancelled a run whose last checkpoint gave it a restart back |
| [slow-disk-keeps-restored-copies](slow-disk-keeps-restored-copies.md) | After a restart, a slow disk kept two more copies in memory |
| [sound-machines-are-barred](sound-machines-are-barred.md) | A growth barred machines that were sound |
| [starved-engine-splits-survivors](starved-engine-splits-survivors.md) | On a long path, an engine that waited for a core split the survivors |
| [stop-behind-tee-loses-its-checkpoint](stop-behind-tee-loses-its-checkpoint.md) | The handlers of `should_stop` missed a closed pipe, and stayed in a forked child |
| [stopped-mpi-model-exits-0-without-leave](stopped-mpi-model-exits-0-without-leave.md) | A model that joined by `lf_join_mpi` and never left was a success |
| [test-of-dead-link-started-its-clock-early](test-of-dead-link-started-its-clock-early.md) | `faults.drop_large_link` found errors late that were in time |
| [test-of-marks-judged-the-round-trip](test-of-marks-judged-the-round-trip.md) | The tests of ECN marks failed when the machine's round trip was long |
| [transpose-is-refused-halfway](transpose-is-refused-halfway.md) | The making of a transpose fails on some ranks only |
| [twins-beside-shutdowns](twins-beside-shutdowns.md) | Launchers that were started twice, beside shutdowns and cuts, gave up or waited for good |
| [unreadable-program-escapes-its-launcher](unreadable-program-escapes-its-launcher.md) | A program that its user may only execute escaped its launcher |
| [verdict-not-agreed-after-a-million-teams](verdict-not-agreed-after-a-million-teams.md) | No verdict was agreed after a million teams |
| [wide-periodic-halo-fills-memory](wide-periodic-halo-fills-memory.md) | A periodic halo without arrays and of a huge width fills the memory |
| [writers-descriptors-lie-unread](writers-descriptors-lie-unread.md) | A folder ended a job of over 512 ranks on a machine |
| [heir-restarts-job-that-has-left](heir-restarts-job-that-has-left.md) | An heir restarted a job that all ranks had left |
| [shifted-files-are-shifted-again](shifted-files-are-shifted-again.md) | Finished files that are shifted by number were shifted again after a restart |
| [woken-machine-appends-stale-output](woken-machine-appends-stale-output.md) | A machine that woke after it was replaced flushed old lines |
| [slow-local-disk-loses-checkpoint](slow-local-disk-loses-checkpoint.md) | A slow local disk kept a job from restarting |
| [power-cut-fills-output-with-zeros](power-cut-fills-output-with-zeros.md) | A power cut filled output with zeros |
| [remove-output-follows-links](remove-output-follows-links.md) | `remove_output` removed what a symbolic link pointed to |
| [restart-leaves-hole-in-ofstream](restart-leaves-hole-in-ofstream.md) | A restart left a hole in a `std::ofstream` |
| [output-lost-before-join-is-not-seen](output-lost-before-join-is-not-seen.md) | A checkpoint does not see output that a runtime dropped before the join |
| [cout-without-badbit-hides-lost-output](cout-without-badbit-hides-lost-output.md) | A parted `std::cout` can lose output without becoming bad |
| [filter-on-lost-machine-loses-output](filter-on-lost-machine-loses-output.md) | A filter on a lost machine loses output from before a confirmed checkpoint |
| [restart-glues-lines-in-own-file](restart-glues-lines-in-own-file.md) | A restart continues a line that was cut short in the program's own file |
| [cut-off-leaver-writes-beside-successor](cut-off-leaver-writes-beside-successor.md) | A cut-off program that has left its job can write beside its successor |
| [sigcont-frees-replaced-ranks](sigcont-frees-replaced-ranks.md) | SIGCONT from outside freed ranks that their launcher had paused |
| [hidden-pointer-is-saved-as-address](hidden-pointer-is-saved-as-address.md) | A pointer that C++ cannot see was saved and sent as an address |
| [shared-buffer-is-scrambled-above-16-mib](shared-buffer-is-scrambled-above-16-mib.md) | One array as both buffers of a large MPI call was scrambled |
| [device-memory-crashes-rank](device-memory-crashes-rank.md) | A pointer to a GPU's memory ended the rank with SIGSEGV |
| [fabric-that-takes-no-write-runs-on-udp](fabric-that-takes-no-write-runs-on-udp.md) | A job whose fabric took no write ran on UDP without a word |
| [error-exit-through-mpi-finalize-hangs-job](error-exit-through-mpi-finalize-hangs-job.md) | A rank that called `MPI_Finalize` alone hung its job |
| [launcher-started-again-hangs-ranks-in-mpi-finalize](launcher-started-again-hangs-ranks-in-mpi-finalize.md) | Ranks hung in `MPI_Finalize` if a killed launcher returned at once |
| [mpich-5-exec-after-finalize-reruns-job](mpich-5-exec-after-finalize-reruns-job.md) | Under MPICH 5, `exec` after `MPI_Finalize` runs a finished job again |
| [mpich-5-rank-is-killed-after-mpi-finalize](mpich-5-rank-is-killed-after-mpi-finalize.md) | Under MPICH 5, a rank is ended in its output after `MPI_Finalize` |
| [next-member-confirms-unflushed-results](next-member-confirms-unflushed-results.md) | A job counted as finished while its results were still in a buffer |
| [new-launchers-begin-afresh](new-launchers-begin-afresh.md) | Launchers that were all started again began afresh in silence |
| [runs-with-one-id-form-one-job](runs-with-one-id-form-one-job.md) | Two runs with one id, token and rendezvous can form one job |
| [unseen-server-death-counts-as-finished](unseen-server-death-counts-as-finished.md) | A run counts as finished if its output server dies unseen |
| [until-done-reruns-for-a-running-neighbour](until-done-reruns-for-a-running-neighbour.md) | `until_done.sbatch` queued a finished run again for a neighbour |
| [discarded-fortran-file-before-join-ends-job](discarded-fortran-file-before-join-ends-job.md) | A cut Fortran file that was discarded before the join ends the job |
| [removed-fortran-file-ends-job](removed-fortran-file-ends-job.md) | A cut Fortran file that `rm` has removed ends the job |
| [unflushable-fortran-ends-sound-program](unflushable-fortran-ends-sound-program.md) | A checkpoint ends a sound Fortran program whose units it cannot flush |
| [resumed-pair-lets-heir-restore-older-checkpoint](resumed-pair-lets-heir-restore-older-checkpoint.md) | A pair that resumed on a read-only disk let an heir restore an older checkpoint |
| [filter-ended-by-launcher-counts-as-finished](filter-ended-by-launcher-counts-as-finished.md) | A run counted as finished though the launcher had ended its filter |
| [resumed-mpi-job-is-ended](resumed-mpi-job-is-ended.md) | A suspended MPI program was ended as it resumed |
| [users-library-is-taken-for-mpi](users-library-is-taken-for-mpi.md) | A user's `libmpiom` was taken for MPI |
| [own-run-is-refused-as-two-after-copy-without-claims](own-run-is-refused-as-two-after-copy-without-claims.md) | One run's folder was refused as two after a copy without claims |
| [stale-pieces-handed-back-starve-a-member](stale-pieces-handed-back-starve-a-member.md) | A spare handed obsolete pieces back, which starved a member |
| [follower-with-dead-disk-ends-job](follower-with-dead-disk-ends-job.md) | A follower whose disk had failed left, though the others had the votes |
| [cut-fortran-file-packed-elsewhere-is-confirmed](cut-fortran-file-packed-elsewhere-is-confirmed.md) | A checkpoint passed a cut Fortran file that another machine had moved |
| [failed-fstat-hides-lost-fortran-output](failed-fstat-hides-lost-fortran-output.md) | A failed `fstat` hid lost Fortran output |
| [link-to-one-checkpoint-begins-afresh](link-to-one-checkpoint-begins-afresh.md) | A job began afresh inside a link to one checkpoint |
| [lost-last-output-behind-filter-counts-as-finished](lost-last-output-behind-filter-counts-as-finished.md) | A run whose filter lost its last output counted as finished |
| [lost-last-output-counts-as-finished](lost-last-output-counts-as-finished.md) | Under `--hosts`, a run whose last output was lost counted as finished |
| [member-with-output-server-never-counts-as-finished](member-with-output-server-never-counts-as-finished.md) | A member with an output server never counted as finished |
| [member-with-output-server-takes-skipped-ones-state](member-with-output-server-takes-skipped-ones-state.md) | Beside an output server, a member got a skipped one's state |
| [next-mpi-member-kills-filter-with-checkpointed-output](next-mpi-member-kills-filter-with-checkpointed-output.md) | A failure in the next MPI program killed the filter with a finished member's output |
| [output-server-makes-late-failure-rerun-model](output-server-makes-late-failure-rerun-model.md) | An output server made a late failure run the model again |
| [stopped-mpi-rank-hangs-job-with-restarts-or-hosts](stopped-mpi-rank-hangs-job-with-restarts-or-hosts.md) | A stopped MPI rank hung a job with restarts or several launchers |
| [eight-schedules-in-one-test-time-out](eight-schedules-in-one-test-time-out.md) | A test of eight simulated jobs ran out of time on busy cores |
| [failing-pe-in-mpi-finalize-loses-its-output](failing-pe-in-mpi-finalize-loses-its-output.md) | A failing PE in `MPI_Finalize` lost its output and status under mpiexec |
| [handler-after-mpi-finalize-is-cut](handler-after-mpi-finalize-is-cut.md) | A failing PE's exit handler was cut off after its `MPI_Finalize` |
| [cached-listing-stays-in-colleagues-folder](cached-listing-stays-in-colleagues-folder.md) | On sshfs, listings of a colleague's folder still came from the cache |
| [dead-engine-after-leave-reruns-job](dead-engine-after-leave-reruns-job.md) | An engine that died just after the last vote made the job run again |
| [ensemble-skips-member-whose-output-is-lost](ensemble-skips-member-whose-output-is-lost.md) | Under `--hosts`, an ensemble skipped a member whose output was lost |
| [failed-leave-in-destructor-doubles-results](failed-leave-in-destructor-doubles-results.md) | A program went on after its `Job`'s destructor had failed to leave, and the job then restarted |
| [failed-mpi-postprocessor-reruns-finished-model](failed-mpi-postprocessor-reruns-finished-model.md) | A failed MPI program after the model made the model run again |
| [failing-pe-hangs-in-mpi-finalize](failing-pe-hangs-in-mpi-finalize.md) | A PE that returned an error hung in `MPI_Finalize` at exit |
| [failure-before-join-counts-as-finished](failure-before-join-counts-as-finished.md) | Behind a pipe, a member that failed before it joined counted as finished |
| [gate-shuts-a-later-socket](gate-shuts-a-later-socket.md) | The gate of the tcp provider could shut a socket that had a silent caller's descriptor |
| [global-exit-0-fails-beside-carried-call](global-exit-0-fails-beside-carried-call.md) | `shmem_global_exit(0)` gave status 1 if other PEs waited in a carried MPI call |
| [growing-queue-outruns-its-estimate](growing-queue-outruns-its-estimate.md) | A queue of large datagrams grew faster than it was believed to, and ended a sound job |
| [head-gives-up-on-silent-host-too-soon](head-gives-up-on-silent-host-too-soon.md) | Under `--hosts`, the command gave a silent host only 3 s |
| [heir-drops-sound-copy-for-its-damaged-one](heir-drops-sound-copy-for-its-damaged-one.md) | An heir dropped an intact piece, and kept its damaged copy |
| [job-begins-afresh-inside-checkpoint](job-begins-afresh-inside-checkpoint.md) | A job that was given one checkpoint's folder began afresh in it |
| [kill-behind-tee-counts-as-finished](kill-behind-tee-counts-as-finished.md) | A run counted as finished if its script hid a kill |
| [kill-without-inodes-counts-as-finished](kill-without-inodes-counts-as-finished.md) | On a disk without inodes, a rank that was killed after leaving left its run "finished" |
| [killed-deputy-ends-input](killed-deputy-ends-input.md) | Under `--hosts`, a killed deputy gave rank 0 a false end of its input |
| [killed-output-server-counts-as-finished](killed-output-server-counts-as-finished.md) | A run stayed "finished" if its output server was killed as it wrote the results |
| [killed-runs-id-fails-twice](killed-runs-id-fails-twice.md) | A killed run's id failed twice, or used up all restarts |
| [launcher-without-folder-burns-restarts](launcher-without-folder-burns-restarts.md) | A launcher that returned without `--checkpoint-dir` used up the restarts |
| [launchers-miss-each-other-on-loopback](launchers-miss-each-other-on-loopback.md) | Launchers with restarts never met at 127.0.0.2 |
| [long-mmap-stalls-other-tests](long-mmap-stalls-other-tests.md) | The script of the long mmap stalled the tests beside it |
| [mpi-program-after-a-job-is-never-ended](mpi-program-after-a-job-is-never-ended.md) | The launcher did not end an MPI program that followed a job |
| [mpiexec-dies-of-sigpipe-in-tests](mpiexec-dies-of-sigpipe-in-tests.md) | A test under MPICH's mpiexec now and then saw no output |
| [own-thread-costs-pe-its-handlers](own-thread-costs-pe-its-handlers.md) | A thread of the library could cost a PE its exit handlers |
| [paused-shell-waits-in-vfork](paused-shell-waits-in-vfork.md) | A test now and then missed that a script was paused |
| [profiler-hides-stopped-mpi-rank](profiler-hides-stopped-mpi-rank.md) | A preloaded profiler hid a stopped MPI rank in a script |
| [renewed-frame-is-reused-too-early](renewed-frame-is-reused-too-early.md) | After a renewal, a frame's memory could be reused before the card had read it |
| [restart-follows-successful-leave](restart-follows-successful-leave.md) | A rank that died just after its last vote made the job run again |
| [restarted-container-drops-trace](restarted-container-drops-trace.md) | A restarted container lost its trace |
| [reused-inode-hides-lost-fortran-output](reused-inode-hides-lost-fortran-output.md) | A reused inode hid lost Fortran output |
| [short-cuts-end-fabric-job](short-cuts-end-fabric-job.md) | Short cuts, or one broken connection, end a job on the fabric |
| [sigterm-after-leave-fails-preloaded-run](sigterm-after-leave-fails-preloaded-run.md) | Under the preload, a signal after `leave` failed a finished run |
| [spare-leaving-in-short-ssh-cut-ends-job](spare-leaving-in-short-ssh-cut-ends-job.md) | A spare that left during a short cut of ssh ended the job |
| [successor-drops-paused-holders-checkpoint](successor-drops-paused-holders-checkpoint.md) | A successor and a spare dropped the checkpoint of a paused holder |
| [trace-misses-restarted-launcher](trace-misses-restarted-launcher.md) | A trace did not lead to a launcher that had been started again |
| [twice-failed-fortran-write-ends-job](twice-failed-fortran-write-ends-job.md) | A Fortran write that failed twice and then succeeded ended the job |
| [unnamed-member-takes-skipped-ones-checkpoint](unnamed-member-takes-skipped-ones-checkpoint.md) | A member without a name of its own restores the checkpoint of one that was skipped |
| [unpacked-checkpoints-without-claims-are-not-refused](unpacked-checkpoints-without-claims-are-not-refused.md) | Checkpoints that were unpacked without their claims were not noticed |
| [waits-for-disk-in-turn-put-off-removals](waits-for-disk-in-turn-put-off-removals.md) | Old checkpoints piled up while a program waited for the disk after each |
| [finalize-limit-kills-pe-that-still-saves](finalize-limit-kills-pe-that-still-saves.md) | The limit on `MPI_Finalize` killed a PE that was still saving |
| [launcher-hangs-on-once-suspended-machine](launcher-hangs-on-once-suspended-machine.md) | A launcher overslept on a machine that had once been suspended |
| [second-start-on-copied-disk-takes-vote](second-start-on-copied-disk-takes-vote.md) | On a copied disk, the second launcher took the original's vote |
| [short-pauses-add-up-for-plain-mpi](short-pauses-add-up-for-plain-mpi.md) | Short pauses of a plain MPI rank added up |
| [anonymous-union-crashes-compiler](anonymous-union-crashes-compiler.md) | An anonymous union crashed GCC |
| [checkpoint-overwrites-pointer-to-write](checkpoint-overwrites-pointer-to-write.md) | With a static libgfortran, a checkpoint overwrote a pointer to `write` |
| [checkpoint-skips-fmemopen-stream](checkpoint-skips-fmemopen-stream.md) | A checkpoint did not flush an `fmemopen` stream |
| [failing-pe-lingers-after-its-destructors](failing-pe-lingers-after-its-destructors.md) | A failing PE's thread crashed after its destructors |
| [global-exit-cuts-mpi-finalize-in-silence](global-exit-cuts-mpi-finalize-in-silence.md) | `shmem_global_exit(0)` cut `MPI_Finalize` short, and lost results |
| [helpers-look-at-input-refuses-job](helpers-look-at-input-refuses-job.md) | A child's look at the input counted as the job's read |
| [joining-changes-type-of-couts-buffer](joining-changes-type-of-couts-buffer.md) | Joining changed the type of `std::cout`'s buffer |
| [listing-on-sshfs-changes-dates-of-users-files](listing-on-sshfs-changes-dates-of-users-files.md) | On sshfs, a listing changed the dates of the user's files |
| [named-job-is-refused-over-a-variable](named-job-is-refused-over-a-variable.md) | A named job was refused its checkpoint over a variable |
| [new-writer-forgets-late-claim](new-writer-forgets-late-claim.md) | After a passing error at the claim, a new writer never wrote |
| [other-users-calls-stall-mpich](other-users-calls-stall-mpich.md) | Another user's calls held up an MPICH job |
| [own-handler-rank-is-ended-while-it-works](own-handler-rank-is-ended-while-it-works.md) | The preload ended ranks that were still working |
| [paused-backup-hangs-piped-script](paused-backup-hangs-piped-script.md) | A paused backup held a finished run |
| [pe-hangs-in-mpi-finalize-at-exit](pe-hangs-in-mpi-finalize-at-exit.md) | A PE that called MPI_Finalize at exit stayed for its whole grace |
| [renamed-fortran-file-hides-lost-output](renamed-fortran-file-hides-lost-output.md) | A renamed Fortran file hid its failed write |
| [restored-cout-buffer-is-not-watched](restored-cout-buffer-is-not-watched.md) | `std::cout` was not watched once the program put its first buffer back |
| [scratch-variable-forfeits-checkpoint](scratch-variable-forfeits-checkpoint.md) | `SCRATCH=$(mktemp -d)` cost an unnamed job its restart |
| [second-guarded-mpi-finalize-hangs-pe](second-guarded-mpi-finalize-hangs-pe.md) | A second, guarded `MPI_Finalize` hung a PE |
| [suspended-job-of-release-loses-its-folder](suspended-job-of-release-loses-its-folder.md) | A suspended job of 0.5.0 lost its folder to this version |
| [suspended-last-machine-fails-finished-job](suspended-last-machine-fails-finished-job.md) | A suspension of the last machine failed a finished job |
| [trace-calls-another-runs-launcher](trace-calls-another-runs-launcher.md) | Runs with different rendezvous ended each other |
| [trace-refuses-run-in-new-container](trace-refuses-run-in-new-container.md) | A killed run's trace refused a new run in another container |
| [writer-killed-in-leave-loses-last-checkpoint](writer-killed-in-leave-loses-last-checkpoint.md) | A writer that was killed during `leave` lost the last checkpoint |
| [allocate-holds-back-error](allocate-holds-back-error.md) | A large `allocate` held back the error of a fault |
| [cached-listing-gives-other-jobs-state](cached-listing-gives-other-jobs-state.md) | On sshfs, a job restored another job's state |
| [cached-listing-hides-newest-checkpoint](cached-listing-hides-newest-checkpoint.md) | On sshfs, a restore passed over the newest checkpoint |
| [cached-listing-lets-woken-job-report-on-disk](cached-listing-lets-woken-job-report-on-disk.md) | On sshfs, a superseded job reported a checkpoint as on disk |
| [cached-listing-refuses-next-run](cached-listing-refuses-next-run.md) | On sshfs, the third of three short runs failed |
| [cached-listing-takes-restart-off-disk](cached-listing-takes-restart-off-disk.md) | On sshfs, a restart took the only job off the disk |
| [checkpoint-overlooks-failed-pipe](checkpoint-overlooks-failed-pipe.md) | A checkpoint was confirmed over a failed write to a pipe |
| [checkpoint-passes-bad-cout](checkpoint-passes-bad-cout.md) | A checkpoint was confirmed over output that an unsynchronized `std::cout` had lost |
| [checkpoint-passes-what-libgfortran-dropped](checkpoint-passes-what-libgfortran-dropped.md) | A checkpoint was confirmed over output that libgfortran had dropped |
| [checkpoints-call-programs-on-exit](checkpoints-call-programs-on-exit.md) | A job with a folder called the program's own `on_exit` |
| [closed-progress-pipe-ends-healthy-job](closed-progress-pipe-ends-healthy-job.md) | A viewer of progress that quit ended a healthy job |
| [dead-fabric-port-replaces-healthy-machine](dead-fabric-port-replaces-healthy-machine.md) | A dead card ended a job on the fabric, and a spare then replaced a healthy machine |
| [death-after-leaving-counts-as-finished](death-after-leaving-counts-as-finished.md) | A rank that was killed after leaving left its run "finished" |
| [death-in-exit-handler-counts-as-finished](death-in-exit-handler-counts-as-finished.md) | A run counted as finished if a rank was killed in an exit handler |
| [disk-is-taken-while-holders-live](disk-is-taken-while-holders-live.md) | A job went back to its disk while the holders of its checkpoint lived |
| [dotted-node-name-hides-switch](dotted-node-name-hides-switch.md) | A dot in Slurm's node names put both copies on one switch |
| [each-failed-request-delays-the-error](each-failed-request-delays-the-error.md) | With over about 50,000 requests, `MPI_Waitall` reported a fault late |
| [failed-run-of-two-jobs-counts-as-finished](failed-run-of-two-jobs-counts-as-finished.md) | A program of two jobs failed, and one of them stayed "finished" |
| [failed-run-stays-finished-without-inodes](failed-run-stays-finished-without-inodes.md) | Without a free inode, a failed run stayed "finished" |
| [faults-in-turn-during-join-give-late-error](faults-in-turn-during-join-give-late-error.md) | Faults in turn that began during the join gave a late error |
| [finished-misjudges-program-without-job](finished-misjudges-program-without-job.md) | `landfall finished` misjudged a program that joins no job |
| [folder-set-by-script-is-no-fallback](folder-set-by-script-is-no-fallback.md) | Launchers did not go back to a folder that the job's script had set |
| [folder-set-in-main-is-refused-without-launcher](folder-set-in-main-is-refused-without-launcher.md) | Without a launcher, an unnamed program that set its folder itself could not checkpoint beside a pipe |
| [full-memory-stream-ends-attempt](full-memory-stream-ends-attempt.md) | A full `fmemopen` stream ended the attempt |
| [healthy-machine-kills-only-results](healthy-machine-kills-only-results.md) | A sound machine killed the filter that held the only copy of the results |
| [job-listens-on-all-addresses](job-listens-on-all-addresses.md) | A job on several cards listened on all of a machine's addresses |
| [job-without-claim-cannot-show-its-turn](job-without-claim-cannot-show-its-turn.md) | A job without a claim could not show whether it was the later one |
| [killed-writer-and-ranks-lose-checkpoint](killed-writer-and-ranks-lose-checkpoint.md) | A job of one node lost a checkpoint if its writer and then a rank were killed |
| [last-node-blames-itself](last-node-blames-itself.md) | A node that had lost all the others in turn blamed itself |
| [late-second-writer-spins-for-ever](late-second-writer-spins-for-ever.md) | A writer that started too late never exited |
| [leaver-ends-job-behind-slow-port](leaver-ends-job-behind-slow-port.md) | A member that left rightly ended the job, if its votes waited long for a slow port |
| [libgfortran-is-unloaded-during-flush](libgfortran-is-unloaded-during-flush.md) | A slow `dlclose` closed libgfortran's units during their flush |
| [lost-node-0-keeps-last-checkpoint-off-disk](lost-node-0-keeps-last-checkpoint-off-disk.md) | A lost node 0 kept the last checkpoint off a tight disk |
| [mended-fortran-write-ends-job](mended-fortran-write-ends-job.md) | A Fortran write that failed, and was later repeated, ended the attempt |
| [min-block-hangs-on-many-communicators](min-block-hangs-on-many-communicators.md) | A call that LANDFALL_MPI_MIN_BLOCK splits could hang beyond 255 communicators |
| [mpi-abort-256-is-named-0](mpi-abort-256-is-named-0.md) | `MPI_Abort(256)` was reported as status 0 |
| [mpi-abort-after-leave-counts-as-finished](mpi-abort-after-leave-counts-as-finished.md) | A run counted as finished after `MPI_Abort` |
| [new-host-name-loses-vote](new-host-name-loses-vote.md) | A new host name took a launcher's vote |
| [new-writer-without-pieces-dismisses-backup](new-writer-without-pieces-dismisses-backup.md) | A new writer that lacked a rank's pieces sent the backup away |
| [no-inotify-refuses-job-without-input](no-inotify-refuses-job-without-input.md) | Without a free inotify instance, a job that read no input was refused its folder |
| [one-death-between-jobs-strands-the-second](one-death-between-jobs-strands-the-second.md) | One rank's death between two named jobs kept the second from their folder |
| [orphan-outlives-launcher-and-keeper](orphan-outlives-launcher-and-keeper.md) | A script's program outlived both processes of its launcher |
| [other-user-takes-writers-name](other-user-takes-writers-name.md) | Another user could end a job by taking its writers' names |
| [other-users-calls-starve-writer](other-users-calls-starve-writer.md) | Another user's calls kept checkpoints off the disk |
| [other-users-datagram-stops-engine](other-users-datagram-stops-engine.md) | Another user's datagrams ended a job |
| [other-users-lock-blocks-resume](other-users-lock-blocks-resume.md) | A user who could only read the folder kept a run from resuming |
| [passing-error-at-claim-ends-restartable-job](passing-error-at-claim-ends-restartable-job.md) | A passing error of the disk ended a job with restarts left |
| [pause-leaves-wrapper-stopped](pause-leaves-wrapper-stopped.md) | The launcher's own pause left a wrapper stopped |
| [preload-and-join-collide-on-fixed-ports](preload-and-join-collide-on-fixed-ports.md) | With `--port`, a preloaded program could not join a job of its own |
| [probes-leave-folders-on-sshfs](probes-leave-folders-on-sshfs.md) | On sshfs, the folders of old checkpoints piled up |
| [reallocate-holds-back-error](reallocate-holds-back-error.md) | A large `reallocate_bytes` held back an error |
| [refused-start-keeps-folder-unfinished](refused-start-keeps-folder-unfinished.md) | A job that was told to take a name left its folder unfinished for good |
| [replaced-rank-overwrites-new-output](replaced-rank-overwrites-new-output.md) | A rank that was cut off wrote over its successor's output |
| [restart-forgets-marks-to-confirm](restart-forgets-marks-to-confirm.md) | A successful run left a member from before its restart unfinished |
| [restart-glues-two-lines-of-output](restart-glues-two-lines-of-output.md) | A restart glued two lines of output together |
| [shift-on-release-makes-folder-look-mixed](shift-on-release-makes-folder-look-mixed.md) | One shift on 0.5.0 made a job's folder look like two runs |
| [shmem-signal-wait-taken-for-deadlock](shmem-signal-wait-taken-for-deadlock.md) | `shmem_signal_wait_until` on a word that a signal handler sets was taken for a deadlock |
| [shmem-under-preload-loses-output-and-status](shmem-under-preload-loses-output-and-status.md) | Under the preload, an OpenSHMEM program lost its output and its status |
| [short-slices-end-lossy-job](short-slices-end-lossy-job.md) | A job that ran in slices of 0.1 s on a lossy network was ended |
| [shutdown-after-a-member-ends-ensemble](shutdown-after-a-member-ends-ensemble.md) | A shutdown ended an ensemble whose member was writing its results |
| [shutdown-after-leave-hands-on-nothing](shutdown-after-leave-hands-on-nothing.md) | A launcher that was shut down after its ranks had left a job handed on nothing |
| [shutdown-that-reaches-rank-first-ends-ensemble](shutdown-that-reaches-rank-first-ends-ensemble.md) | A shutdown ended an ensemble if it reached a rank before its launcher |
| [sigterm-does-not-wait-for-stalled-write](sigterm-does-not-wait-for-stalled-write.md) | Under `mpirun`, SIGTERM does not wait for a write that has stalled |
| [sigterm-in-last-write-unfinishes-run](sigterm-in-last-write-unfinishes-run.md) | SIGTERM during the last write left a successful run "stopped" |
| [spare-and-one-successor-ignore-the-disk](spare-and-one-successor-ignore-the-disk.md) | A spare could not stand in for a member once all members were lost |
| [static-atomic-is-lost](static-atomic-is-lost.md) | A PE's own C atomic on a static variable could be lost beside a peer's |
| [static-word-may-be-stored-twice](static-word-may-be-stored-twice.md) | A put to a static variable could store a word in parts, or twice |
| [titles-are-taken-for-hosts](titles-are-taken-for-hosts.md) | A host file's row of titles was taken for hosts |
| [trace-joins-job-of-another-rendezvous](trace-joins-job-of-another-rendezvous.md) | A trace's old addresses led to another job |
| [new-call-inherits-silence-of-spent-vote](new-call-inherits-silence-of-spent-vote.md) | A call just after a link came back ended the job |
| [unacknowledged-vote-of-finished-step-ends-job](unacknowledged-vote-of-finished-step-ends-job.md) | A dead link ended the job while all ranks computed, over a vote that had arrived |
| [unheard-farewell-holds-launcher](unheard-farewell-holds-launcher.md) | A launcher waited out the start-up timeout for one that had exited |
| [unnamed-job-restarts-from-step-0](unnamed-job-restarts-from-step-0.md) | An unnamed job whose checkpoints were lost restarted from step 0 without an error |
| [unpacked-backup-of-named-job-is-not-refused](unpacked-backup-of-named-job-is-not-refused.md) | A named job's unpacked backup resumed from another run's state |
| [until-done-fails-below-a-claim-folder](until-done-fails-below-a-claim-folder.md) | `until_done.sbatch` failed a finished run below a folder named `claim-...` |
| [until-done-reruns-for-another-jobs-claim](until-done-reruns-for-another-jobs-claim.md) | `until_done.sbatch` ran a finished job again and again |
| [upgrade-disowns-checkpoint-of-piped-input](upgrade-disowns-checkpoint-of-piped-input.md) | After an upgrade, a job with piped input was told that its checkpoint is another's |
| [valgrind-blames-static-access](valgrind-blames-static-access.md) | Valgrind blamed sound accesses to static variables |
| [wait-for-core-taken-for-distance](wait-for-core-taken-for-distance.md) | Engines that waited for their cores took each other for distant, and gave a late error |
| [lost-finished-job-crashes-waiting-launcher](lost-finished-job-crashes-waiting-launcher.md) | A launcher that waited for others died once a script's first job had finished |
| [idle-caller-crashes-renewed-engine](idle-caller-crashes-renewed-engine.md) | A silent caller of a spare endpoint crashed the engine |
| [two-cards-with-one-address-lose-failover](two-cards-with-one-address-lose-failover.md) | A job ended with one of two cards that shared an address |
| [abort-without-memory-terminates](abort-without-memory-terminates.md) | `Job::abort` on a rank without memory ended the process with SIGABRT |
| [advised-interrupt-ends-other-launchers](advised-interrupt-ends-other-launchers.md) | The interrupt that the launchers advised ended other launchers |
| [allreduce-bits-differ-between-nodes](allreduce-bits-differ-between-nodes.md) | Members got different bits from one sum |
| [allreduce-of-float16-overruns-buffer](allreduce-of-float16-overruns-buffer.md) | An allreduce of 16-bit floats gave wrong sums, and wrote beyond its array |
| [asan-hides-mpis-threads](asan-hides-mpis-threads.md) | Under AddressSanitizer, MPI's threads hid deadlocks and stalled a serialized wait |
| [atomic-result-overwrites-next-allocation](atomic-result-overwrites-next-allocation.md) | The old value of a started atomic landed in the next allocation |
| [bench-heap-grows-with-square-of-ranks](bench-heap-grows-with-square-of-ranks.md) | `bench alltoallv --skew` asked for a heap that grew with the square of the ranks |
| [blocks-land-after-abort](blocks-land-after-abort.md) | Blocks landed after `abort` had returned |
| [blocks-land-after-error-of-allocation](blocks-land-after-error-of-allocation.md) | Blocks landed after an allocation had thrown the job's error |
| [both-copies-on-one-machine](both-copies-on-one-machine.md) | Both copies of a piece lay on one machine, though the job had two |
| [both-twins-give-way](both-twins-give-way.md) | Before the first attempt, both twins may give way |
| [brinewave-crashes-when-no-step-is-left](brinewave-crashes-when-no-step-is-left.md) | Brinewave crashed if it resumed with no step left, and took the checkpoint of another grid |
| [busy-hook-taken-for-deadlock](busy-hook-taken-for-deadlock.md) | A hook that worked in many turns was taken for a deadlock |
| [busy-lane-on-loaded-core-taken-for-silent](busy-lane-on-loaded-core-taken-for-silent.md) | A node on a loaded core was taken for silent |
| [c-checkpoint-loses-newunit-output](c-checkpoint-loses-newunit-output.md) | A checkpoint from C or C++ did not flush Fortran's NEWUNIT files |
| [c-huge-block-gives-internal-and-job-goes-on](c-huge-block-gives-internal-and-job-goes-on.md) | A block of 2^62 bytes gave `LF_INTERNAL` |
| [c-last-error-freed-before-exit-handlers](c-last-error-freed-before-exit-handlers.md) | An exit handler read a freed message from `lf_last_error` |
| [c-null-extents-refused-off-the-root](c-null-extents-refused-off-the-root.md) | `lf_run` refused null extents on a side that only the root uses |
| [c-project-with-cxx-subproject-cannot-configure](c-project-with-cxx-subproject-cannot-configure.md) | `find_package` failed in a C project with a sub-project in C++ |
| [cached-listing-makes-job-remove-its-only-checkpoint](cached-listing-makes-job-remove-its-only-checkpoint.md) | A cached listing makes a job remove its only checkpoint |
| [capped-vote-resends-crawl-and-end-healthy-job](capped-vote-resends-crawl-and-end-healthy-job.md) | Votes that were lost twice were mended four to a round trip, and a healthy job ended |
| [catching-up-joins-another-member](catching-up-joins-another-member.md) | Rebooted machines caught up by one try, and ran member 1 in one job with the survivor's member 2 |
| [checkpoint-beside-restore-shifts-steps](checkpoint-beside-restore-shifts-steps.md) | After a checkpoint met a restore, ranks stayed one step apart |
| [checkpoint-breaks-fortran-pipe-input-beside-write-end](checkpoint-breaks-fortran-pipe-input-beside-write-end.md) | A checkpoint broke a Fortran unit that reads a pipe, if the rank held its other end |
| [checkpoint-called-lost-while-old-holder-calls](checkpoint-called-lost-while-old-holder-calls.md) | A twin without the checkpoint shuts out the old launcher that holds it |
| [checkpoint-changes-stale-byte-of-formatted-stream](checkpoint-changes-stale-byte-of-formatted-stream.md) | A checkpoint changed a stray byte in a formatted stream file |
| [checkpoint-crashes-beside-thread-that-writes-fortran-files](checkpoint-crashes-beside-thread-that-writes-fortran-files.md) | A checkpoint crashed beside a thread that wrote Fortran files |
| [checkpoint-drops-fortran-pipe-input](checkpoint-drops-fortran-pipe-input.md) | A checkpoint dropped Fortran input that was read ahead from a pipe |
| [checkpoint-hangs-beside-fortran-read](checkpoint-hangs-beside-fortran-read.md) | A checkpoint hung while another thread waited in a Fortran READ |
| [checkpoint-hangs-on-loader-lock](checkpoint-hangs-on-loader-lock.md) | A checkpoint hung while a plugin's constructor waited for it |
| [checkpoint-hides-full-disk](checkpoint-hides-full-disk.md) | A checkpoint swallowed a failed flush |
| [checkpoint-leaves-fortran-pipe-output-unflushed](checkpoint-leaves-fortran-pipe-output-unflushed.md) | A checkpoint did not flush binary Fortran output to a pipe |
| [checkpoint-leaves-fortran-terminal-output-unflushed](checkpoint-leaves-fortran-terminal-output-unflushed.md) | A checkpoint did not flush binary Fortran output to a terminal |
| [checkpoint-misses-renumbered-fortran-stdout](checkpoint-misses-renumbered-fortran-stdout.md) | A checkpoint did not flush Fortran's standard output under another number |
| [checkpoint-misses-unit-beside-changing-units](checkpoint-misses-unit-beside-changing-units.md) | A checkpoint could miss a Fortran unit while another thread opened and closed others |
| [checkpoint-misses-unit-of-file-opened-twice](checkpoint-misses-unit-of-file-opened-twice.md) | A checkpoint missed a NEWUNIT whose file was open on another unit too |
| [checkpoint-of-late-fortran-hangs-on-loader-lock](checkpoint-of-late-fortran-hangs-on-loader-lock.md) | A checkpoint still needs the loader's lock for a libgfortran that was loaded late |
| [checkpoint-of-spans-saves-addresses](checkpoint-of-spans-saves-addresses.md) | A checkpoint of spans or pointers saved their addresses |
| [checkpoint-of-strings-through-class-star-saves-one-byte-each](checkpoint-of-strings-through-class-star-saves-one-byte-each.md) | A checkpoint saved one byte of each string that came through a class(*) array |
| [checkpoint-passes-for-another-call](checkpoint-passes-for-another-call.md) | A checkpoint on some ranks passed for another call on the others |
| [checkpoint-shifts-fortran-input](checkpoint-shifts-fortran-input.md) | A checkpoint moved or dropped Fortran's input |
| [checkpoint-trusts-other-libgfortran](checkpoint-trusts-other-libgfortran.md) | A libgfortran with other records would have lost output in silence |
| [checkpoint-waits-for-asynchronous-read-of-pipe](checkpoint-waits-for-asynchronous-read-of-pipe.md) | A checkpoint waits for an asynchronous Fortran READ of a pipe |
| [checkpoint-within-fortran-print-hangs](checkpoint-within-fortran-print-hangs.md) | A checkpoint in the list of a Fortran PRINT hung |
| [checkpoint-within-unformatted-write-tears-record](checkpoint-within-unformatted-write-tears-record.md) | A checkpoint in the list of an unformatted WRITE left a torn record |
| [chessboard-plans-delay-error](chessboard-plans-delay-error.md) | Comparing two interleaved plans held up the error of a crash |
| [child-communicator-shares-parents-team](child-communicator-shares-parents-team.md) | A communicator could get its parent's team |
| [child-that-closes-descriptors-false-deadlock](child-that-closes-descriptors-false-deadlock.md) | A child that closed its descriptors was missed by the deadlock detector |
| [clock-step-makes-error-late](clock-step-makes-error-late.md) | A step of the wall clock makes later errors late |
| [closed-neighbour-stops-resume-as](closed-neighbour-stops-resume-as.md) | --resume-as failed beside another job's closed folder |
| [cmake-package-breaks-through-lib-link](cmake-package-breaks-through-lib-link.md) | With the Debian package, `find_package` failed if `/bin` came first in the PATH |
| [cold-start-waits-for-timer](cold-start-waits-for-timer.md) | At a cold start a sender waited for a timer to ask for credit |
| [comm-accept-taken-for-deadlock](comm-accept-taken-for-deadlock.md) | A thread in `MPI_Comm_accept` was taken for an idle one, and the job for deadlocked |
| [confirmed-checkpoints-never-held](confirmed-checkpoints-never-held.md) | Checkpoints were confirmed that no launcher held |
| [connection-closed-at-start-message-fails-job](connection-closed-at-start-message-fails-job.md) | A connection that closed while node 0's `start` was on its way failed the job |
| [crash-before-mpi-finalize-forfeits-checkpoint](crash-before-mpi-finalize-forfeits-checkpoint.md) | A crash between `leave` and `MPI_Finalize` ended the run |
| [crowd-of-plans-skips-verdict-and-splits-survivors](crowd-of-plans-skips-verdict-and-splits-survivors.md) | Among over 1,024 active steps, a call failed without reading the verdict |
| [ctrl-c-misses-wrapped-ranks](ctrl-c-misses-wrapped-ranks.md) | Ctrl-C did not reach a rank in another process group |
| [ctrl-z-under-hosts-burns-restarts](ctrl-z-under-hosts-burns-restarts.md) | Ctrl-Z under `--hosts` used up the restarts of a job with `--step-timeout` |
| [cut-in-leave-forfeits-checkpoint](cut-in-leave-forfeits-checkpoint.md) | A cut in `leave` cost the only job its checkpoint |
| [cut-makes-early-launcher-suspect](cut-makes-early-launcher-suspect.md) | After a cut had ended a run, the early launcher was taken for a rebooted one |
| [cut-off-launcher-unfinishes-successful-run](cut-off-launcher-unfinishes-successful-run.md) | A launcher that was cut off took back the mark of a successful run |
| [cut-off-spare-serves-next-run](cut-off-spare-serves-next-run.md) | A spare that was cut off as a run began stood in for a node of the next |
| [damaged-checkpoint-is-reported-as-on-disk](damaged-checkpoint-is-reported-as-on-disk.md) | A later writer takes a damaged checkpoint for a whole one |
| [damaged-memory-hides-good-disk](damaged-memory-hides-good-disk.md) | Damaged memory hid a good disk |
| [dead-pair-blames-launcher-that-is-there](dead-pair-blames-launcher-that-is-there.md) | Launchers that lost each other were said not to have come back |
| [deadlock-check-hangs-on-loader-lock](deadlock-check-hangs-on-loader-lock.md) | A slow collective hung while another thread waited inside `dlopen` or `dlclose` |
| [debug-containers-break-saved-sizes-and-bootstrap](debug-containers-break-saved-sizes-and-bootstrap.md) | With `-D_GLIBCXX_DEBUG`, `saved_sizes` said that there was no checkpoint |
| [debugged-rank-holds-cut-off-launcher](debugged-rank-holds-cut-off-launcher.md) | A debugged or frozen rank on a machine that was cut off held its launcher |
| [deferred-free-callback-gathers-from-wrong-team](deferred-free-callback-gathers-from-wrong-team.md) | A deferred callback of MPI_Comm_free ran on another communicator's team |
| [doctor-ignores-ulimits](doctor-ignores-ulimits.md) | `doctor` found room for a heap that a ulimit ruled out |
| [doctor-judges-only-the-outer-interface](doctor-judges-only-the-outer-interface.md) | `doctor` said FAIL where jobs on one machine ran |
| [doctor-passes-unusable-network](doctor-passes-unusable-network.md) | `doctor` passed an MTU that no job can use, and gave no report without loopback |
| [doubt-of-finished-node-ends-healthy-ranks](doubt-of-finished-node-ends-healthy-ranks.md) | A finished launcher's doubt ended ranks on other machines |
| [dropped-plan-needs-dead-link](dropped-plan-needs-dead-link.md) | Dropping a finished plan made a dead link needed, and ended the job |
| [dropped-plan-in-two-rounds-ends-job](dropped-plan-in-two-rounds-ends-job.md) | A dead link ended the job after a dropped plan whose vote had two rounds |
| [ask-of-finished-step-ends-job](ask-of-finished-step-ends-job.md) | A dead link ended the job over an ask or a notice of a step that was over |
| [earlier-jobs-checkpoint-aborts-later-restore](earlier-jobs-checkpoint-aborts-later-restore.md) | A job was granted a checkpoint that an earlier job had replaced |
| [early-alarm-overtakes-new-queue](early-alarm-overtakes-new-queue.md) | After a pause of 2 s, the alarm came before a new queue was believed |
| [early-blocks-crash-rank-without-memory](early-blocks-crash-rank-without-memory.md) | Blocks that came before their call crashed a rank that was short of memory |
| [early-launcher-in-new-session-is-suspected](early-launcher-in-new-session-is-suspected.md) | A launcher that comes early in a new session joins no run whose nodes have commands of their own |
| [early-return-beside-plan-loses-exit-status](early-return-beside-plan-loses-exit-status.md) | `return 5` with a plan in scope gave status 1 |
| [early-return-loses-exit-status](early-return-loses-exit-status.md) | `return 5` on one rank gave status 1, and named another rank |
| [early-session-communicator-is-carried](early-session-communicator-is-carried.md) | Communicators from a session that began before MPI_Init were carried at any thread level |
| [ending-within-checkpoint-needs-room-for-four](ending-within-checkpoint-needs-room-for-four.md) | A job that ends within a checkpoint needs room for four |
| [endless-mtu-search-on-long-path](endless-mtu-search-on-long-path.md) | The search for a smaller MTU took half a minute behind a slow port, and did not end on a long path |
| [engine-gives-up-on-suspended-ranks](engine-gives-up-on-suspended-ranks.md) | An engine that had just started gave up on ranks that were suspended without it |
| [engine-keeps-largest-burst-of-votes](engine-keeps-largest-burst-of-votes.md) | An engine kept room for its largest burst of votes |
| [ensemble-script-marks-stopped-member-done](ensemble-script-marks-stopped-member-done.md) | The manual's ensemble marked a stopped member as done |
| [ensemble-strands-on-unmarked-member](ensemble-strands-on-unmarked-member.md) | The manual's ensemble stranded on a member that was finished but not marked |
| [errors-abort-turns-off-fault-watch](errors-abort-turns-off-fault-watch.md) | Under Open MPI 5, MPI_ERRORS_ABORT turned off the watch for faults |
| [every-node-writes-the-record](every-node-writes-the-record.md) | Every node writes the record, and the last checkpoint comes too late |
| [example-checkpoint-lost-in-power-cut](example-checkpoint-lost-in-power-cut.md) | The example's checkpoint on disk was empty after a power cut |
| [example-checkpoint-needs-readable-parent](example-checkpoint-needs-readable-parent.md) | The checkpoint example failed below a folder that it could not list |
| [exit-0-though-a-rank-failed](exit-0-though-a-rank-failed.md) | A launcher exited with 0 although a rank on another machine failed |
| [fabric-runs-out-of-descriptors](fabric-runs-out-of-descriptors.md) | An engine on the fabric runs out of descriptors |
| [failed-asynchronous-io-hangs-after-checkpoint](failed-asynchronous-io-hangs-after-checkpoint.md) | After a checkpoint, the WAIT for a failed asynchronous transfer never returned |
| [failed-job-blocks-next-job](failed-job-blocks-next-job.md) | With `--port`, a failed job or a forked child kept the next job from starting |
| [failed-move-is-not-undone-after-leave](failed-move-is-not-undone-after-leave.md) | A failed move was not undone if the ranks left in good order |
| [failed-mpi-run-counts-as-finished](failed-mpi-run-counts-as-finished.md) | A run that the launcher had ended counted as finished |
| [failed-reallocate-has-moved-the-block](failed-reallocate-has-moved-the-block.md) | `reallocate_bytes` threw after it had moved the block |
| [failed-reallocate-kills-plans](failed-reallocate-kills-plans.md) | A failed `reallocate_bytes` made the block's plans unusable |
| [failed-run-is-rerun-on-two-launchers](failed-run-is-rerun-on-two-launchers.md) | Under `LANDFALL_RERUN`, an error after leaving used up the restarts |
| [failed-sync-keeps-later-checkpoints-off-disk](failed-sync-keeps-later-checkpoints-off-disk.md) | One failed sync keeps all later checkpoints off the disk |
| [failure-among-many-requests-comes-late](failure-among-many-requests-comes-late.md) | With many thousands of requests in progress, `MPI_Waitall` reports a fault after more than 5 s |
| [farewell-makes-dead-link-error-late](farewell-makes-dead-link-error-late.md) | A dropped plan's farewell put off the error for a dead link |
| [fetchcontent-fails-without-cxx](fetchcontent-fails-without-cxx.md) | `FetchContent` failed in a C or Fortran project |
| [finalize-in-destructor-crashes](finalize-in-destructor-crashes.md) | A carried call from a global's destructor used freed statics |
| [finished-job-is-called-failed](finished-job-is-called-failed.md) | A twin that comes during a short cut makes a finished job fail |
| [finished-jobs-checkpoint-ends-next-job](finished-jobs-checkpoint-ends-next-job.md) | The loss of a skipped job's checkpoint ended the next job |
| [finished-program-keeps-its-memory](finished-program-keeps-its-memory.md) | The launcher kept a finished program's whole heap |
| [finished-says-yes-to-unfinished-run](finished-says-yes-to-unfinished-run.md) | `landfall finished` exited with 0 where it had found nothing |
| [firewall-on-probes-waits-for-ever](firewall-on-probes-waits-for-ever.md) | Launchers waited for ever once a firewall began to drop their probes |
| [first-checkpoint-misses-root-of-fortran-units](first-checkpoint-misses-root-of-fortran-units.md) | A first checkpoint failed beside a thread that opens and closes Fortran units |
| [flap-at-first-fabric-write-ends-job](flap-at-first-fabric-write-ends-job.md) | A flap at a link's first write ends a job on the fabric |
| [floods-behind-slow-port-split-survivors](floods-behind-slow-port-split-survivors.md) | A verdict that began near its deadline behind a slow port split a step |
| [flush-waits-for-other-node](flush-waits-for-other-node.md) | A flush waited out another node's pause |
| [folder-set-in-main-refuses-checkpoints](folder-set-in-main-refuses-checkpoints.md) | An unnamed program that set its folder itself could not checkpoint under mpirun |
| [folder-unusable-on-one-node-is-not-refused](folder-unusable-on-one-node-is-not-refused.md) | A folder that one node cannot use is not refused |
| [forgotten-decision-splits-survivors](forgotten-decision-splits-survivors.md) | An engine forgot a decision that another node was still waiting for |
| [forgotten-team-makes-spent-vote-needed](forgotten-team-makes-spent-vote-needed.md) | A dead link that no call needed ended the job, after 256 other teams |
| [fork-at-descriptor-limit-false-deadlock](fork-at-descriptor-limit-false-deadlock.md) | A child that was forked at the limit of descriptors was missed by the deadlock detector |
| [forked-child-blocks-next-job](forked-child-blocks-next-job.md) | With `--port`, a forked child kept the next job from starting |
| [forked-rank-hangs-in-allocator](forked-rank-hangs-in-allocator.md) | A rank could hang between the launcher's fork and its program |
| [fortran-bind-c-wrapper-repeats-first-element](fortran-bind-c-wrapper-repeats-first-element.md) | A parameterized type's array was sent as its first element repeated |
| [fortran-broadcast-of-real-parts-overwrites-imaginary](fortran-broadcast-of-real-parts-overwrites-imaginary.md) | A broadcast of a pointer dummy that was given `z%re` overwrites `z%im` |
| [fortran-checkpoint-alarms-valgrind](fortran-checkpoint-alarms-valgrind.md) | Valgrind reported errors in the checkpoints of a faultless Fortran program |
| [fortran-checkpoint-of-integer-tables-is-slow-and-delays-error](fortran-checkpoint-of-integer-tables-is-slow-and-delays-error.md) | A Fortran checkpoint of a type with integer tables was up to 40 times slower, and put off the error |
| [fortran-checkpoint-refuses-moved-class-star-array](fortran-checkpoint-refuses-moved-class-star-array.md) | A Fortran checkpoint took numbers in a `class(*)` array for strings |
| [fortran-checkpoint-saves-dead-copy-with-newer-gfortran](fortran-checkpoint-saves-dead-copy-with-newer-gfortran.md) | With gfortran 14 or later, a checkpoint saved the compiler's dead copy of a component |
| [fortran-checkpoint-saves-freed-expression](fortran-checkpoint-saves-freed-expression.md) | A Fortran checkpoint saved the freed value of an expression |
| [fortran-extended-parameterized-type-loses-string](fortran-extended-parameterized-type-loses-string.md) | A type that extends a parameterized one lost its inherited string |
| [fortran-failure-message-precedes-earlier-output](fortran-failure-message-precedes-earlier-output.md) | The message of a failed Fortran call stood before the rank's earlier lines |
| [fortran-failure-within-write-to-stderr-hangs](fortran-failure-within-write-to-stderr-hangs.md) | A Fortran rank hung if a call failed in the list of a WRITE to standard error |
| [fortran-join-null-communicator-aborts](fortran-join-null-communicator-aborts.md) | `lf_join_mpi(MPI_COMM_NULL)` ended the MPI job although `stat` was given |
| [fortran-padded-type-alarms-valgrind](fortran-padded-type-alarms-valgrind.md) | Valgrind reported the padding of a Fortran type |
| [fortran-parameterized-component-moves-wrong-elements](fortran-parameterized-component-moves-wrong-elements.md) | A broadcast of a parameterized type's array moved other memory |
| [fortran-plan-in-procedure-keeps-copy-of-component](fortran-plan-in-procedure-keeps-copy-of-component.md) | A Fortran plan keeps the copy that a program's own procedure got of a component |
| [fortran-plan-on-associate-name-does-not-compile](fortran-plan-on-associate-name-does-not-compile.md) | A Fortran plan on an associate name no longer compiled |
| [fortran-plan-on-complex-component-has-wrong-strides](fortran-plan-on-complex-component-has-wrong-strides.md) | A Fortran plan or started put on a complex component sent other bytes |
| [fortran-plan-on-component-shifts-array](fortran-plan-on-component-shifts-array.md) | A Fortran plan on `cells%salt` moved the caller's array |
| [fortran-plan-on-function-result-sends-freed-memory](fortran-plan-on-function-result-sends-freed-memory.md) | A Fortran plan on a function's allocatable result sent freed memory |
| [fortran-plan-refuses-function-pointer-counted-from-0](fortran-plan-refuses-function-pointer-counted-from-0.md) | A Fortran plan refuses a function's pointer to an array that counts from 0 |
| [fortran-put-of-component-pointer-sends-neighbours](fortran-put-of-component-pointer-sends-neighbours.md) | Fortran puts and gets through a pointer to a component moved its neighbours |
| [fortran-restore-of-one-name-through-pointer-hits-other-component](fortran-restore-of-one-name-through-pointer-hits-other-component.md) | A restore of one string through a pointer overwrote another component |
| [fortran-scatter-in-place-on-component-loses-block](fortran-scatter-in-place-on-component-loses-block.md) | A Fortran scatter in place on a component kept the old value |
| [fortran-section-of-component-pointer-moves-other-component](fortran-section-of-component-pointer-moves-other-component.md) | A section of a pointer to a component sent and overwrote another component |
| [fortran-threads-that-fail-together-lose-output](fortran-threads-that-fail-together-lose-output.md) | Fortran threads that failed together lost the rank's output |
| [fortran-unset-component-taken-for-pointer](fortran-unset-component-taken-for-pointer.md) | A Fortran type with an unset part is refused as if it had a pointer |
| [fortran-upgrade-advice-for-component-plans-is-refused](fortran-upgrade-advice-for-component-plans-is-refused.md) | The changelog advised a Fortran plan that is refused |
| [fortran-wide-string-and-length-type-lose-data](fortran-wide-string-and-length-type-lose-data.md) | Wide strings and parameterized types were saved and broadcast only in part |
| [forwarded-rendezvous-port-hangs-open-mpi](forwarded-rendezvous-port-hangs-open-mpi.md) | Open MPI hung if launchers knew the rendezvous by different ports |
| [french-locale-stops-start-up](french-locale-stops-start-up.md) | Under a French locale, joining failed with "cannot read /proc/meminfo" |
| [full-disk-keeps-third-checkpoint-after-restart](full-disk-keeps-third-checkpoint-after-restart.md) | A job that restores nothing from a full disk never makes room |
| [full-pipe-turns-off-fault-watch](full-pipe-turns-off-fault-watch.md) | A preloaded rank whose stderr was a full pipe outlived a fault |
| [full-rank-fails-checkpoint-alone](full-rank-fails-checkpoint-alone.md) | A rank without any memory failed a checkpoint alone |
| [full-timeline-disk-fails-every-restart](full-timeline-disk-fails-every-restart.md) | A timeline that had filled its disk failed every restart |
| [get-lands-twice](get-lands-twice.md) | A get stored some bytes twice, and so undid a later store |
| [get-of-changing-memory-hangs](get-of-changing-memory-hangs.md) | A get of memory that kept changing never ended on a slow port |
| [grandchild-loses-its-file](grandchild-loses-its-file.md) | The library's fork handler replaced a file of a rank's grandchild |
| [grant-that-nothing-prompted](grant-that-nothing-prompted.md) | A rank found work for which nothing had woken it |
| [grants-wait-behind-own-blocks](grants-wait-behind-own-blocks.md) | A slow node's grants waited behind its own blocks |
| [group-signal-misses-program-under-timeout](group-signal-misses-program-under-timeout.md) | SIGTERM for the group sometimes missed a program under `timeout` |
| [grown-input-file-forbids-restart](grown-input-file-forbids-restart.md) | A line added to the launcher's input file ended the job at its next restart |
| [grown-input-passes-on-spare](grown-input-passes-on-spare.md) | A spare passed without the lines that rank 0 had read from a growing file |
| [halo-of-boxes-is-copied-whole](halo-of-boxes-is-copied-whole.md) | A halo of boxes in one array was copied whole |
| [hanging-machine-never-replaced](hanging-machine-never-replaced.md) | A machine whose ranks hung before joining was never replaced |
| [harmless-cuts-fail-leaving](harmless-cuts-fail-leaving.md) | Harmless cuts in a row failed `leave` on one node |
| [heir-refuses-while-its-ranks-end](heir-refuses-while-its-ranks-end.md) | An heir refused pieces for want of memory that its ranks were about to free |
| [helper-job-forfeits-checkpoint](helper-job-forfeits-checkpoint.md) | After a nested Job, the outer Job's checkpoints were refused |
| [helper-process-taken-for-deadlock](helper-process-taken-for-deadlock.md) | A wait for another process was taken for a deadlock |
| [hidden-libgfortran-loses-output](hidden-libgfortran-loses-output.md) | A checkpoint skipped a static libgfortran whose symbols were hidden |
| [host-name-within-run-name-mixes-runs](host-name-within-run-name-mixes-runs.md) | Runs named `run$r.$HOSTNAME` mixed on hosts `n1` and `n2` |
| [hosts-blames-old-sigterm-for-crash](hosts-blames-old-sigterm-for-crash.md) | `--hosts` blamed an old SIGTERM for a crash |
| [hosts-checkpoints-over-lost-output](hosts-checkpoints-over-lost-output.md) | Under `--hosts`, checkpoints were confirmed over lost output |
| [hosts-drops-models-ssh-variables](hosts-drops-models-ssh-variables.md) | `--hosts` dropped a model's `SSH_` variables |
| [hosts-loses-stderr-with-status-0](hosts-loses-stderr-with-status-0.md) | Under `--hosts`, standard error was lost with status 0 |
| [hosts-overwrites-failure-domains](hosts-overwrites-failure-domains.md) | `--hosts` gave all hosts the command's failure domain |
| [huge-pages-stall-a-step](huge-pages-stall-a-step.md) | Moving all lent memory to huge pages at once stalled a step |
| [identical-runs-mix](identical-runs-mix.md) | Two runs with one token, address, command line and folder can mix |
| [idle-engine-takes-over-one-percent](idle-engine-takes-over-one-percent.md) | Where wake-ups are costly, an idle engine with eight lanes takes just over 1% of a core |
| [idle-spare-lets-rebooted-loop-mix](idle-spare-lets-rebooted-loop-mix.md) | A rebooted machine that heard only the spare ran member 1 in one job with the others' member 3 |
| [inactive-request-slows-pending-send](inactive-request-slows-pending-send.md) | A wait for an inactive request made the MPI library forget a pending one |
| [incast-on-shallow-port-taken-for-dead-link](incast-on-shallow-port-taken-for-dead-link.md) | Puts overran a slow port with a short queue, and a live link was taken for dead |
| [input-differs-after-first-mib](input-differs-after-first-mib.md) | A spare's input was compared only in its first MiB |
| [interrupt-of-last-node-is-hidden-from-absent-spare](interrupt-of-last-node-is-hidden-from-absent-spare.md) | Ctrl-C on the last node leaves no word for an absent spare, and the next run fails |
| [interrupted-spare-ends-job](interrupted-spare-ends-job.md) | SIGINT for a spare ended the job between attempts |
| [job-begins-afresh-beside-unfinished-run](job-begins-afresh-beside-unfinished-run.md) | A job began afresh beside an unfinished run |
| [job-deletes-users-tmp-files](job-deletes-users-tmp-files.md) | A job deletes the user's files |
| [job-of-more-ranks-erases-timeline](job-of-more-ranks-erases-timeline.md) | Under MPICH, a later job with more ranks erased the first one's timeline |
| [job-sbatch-wraps-command-in-sh](job-sbatch-wraps-command-in-sh.md) | With a large input, `job.sbatch` failed to start a program in the working folder |
| [join-fails-after-main-thread-ends](join-fails-after-main-thread-ends.md) | `Job()` failed once the main thread had ended |
| [join-hangs-on-loader-lock](join-hangs-on-loader-lock.md) | Joining hung if a plugin's constructor waited for the thread that joined |
| [joined-rank-stalls-mpich](joined-rank-stalls-mpich.md) | A joined rank that waited did not move MPICH |
| [joining-ranks-learn-late-of-killed-launcher](joining-ranks-learn-late-of-killed-launcher.md) | Ranks that were joining learnt of a killed launcher after more than 5 s |
| [judge-faults-two-lawful-dead-links](judge-faults-two-lawful-dead-links.md) | The simulator's judge faulted two dead links whose errors were in time |
| [kept-buffer-blocks-next-job](kept-buffer-blocks-next-job.md) | With `--port`, a buffer of an earlier job kept the next from starting |
| [kernel-keeps-no-small-path-mtu](kernel-keeps-no-small-path-mtu.md) | A path of under 1,280 bytes ended a healthy job on Linux 7.3 |
| [large-copies-delay-error](large-copies-delay-error.md) | A call that reserved gibibytes gave a crash's error only when it had reserved them all |
| [large-datagrams-needed-later](large-datagrams-needed-later.md) | The checker took a timely error for a late one where only large datagrams were lost |
| [large-private-allocation-ends-job](large-private-allocation-ends-job.md) | One thread's allocation of many gibibytes ended a healthy job |
| [large-tls-overflows-library-threads](large-tls-overflows-library-threads.md) | Large thread-local data overflowed the stacks of the library's threads |
| [last-run-of-remote-command-mixes](last-run-of-remote-command-mixes.md) | The last run of a remote command ignored the note |
| [last-thread-after-failure-aborts](last-thread-after-failure-aborts.md) | After a failure, a rank whose main thread had ended crashed or never exited |
| [last-thread-exit-hangs-job](last-thread-exit-hangs-job.md) | A rank whose last own thread had ended was awaited for ever |
| [late-copies-of-news-put-off-verdict](late-copies-of-news-put-off-verdict.md) | Late copies of an alarm put off the verdict |
| [late-deposits-for-destroyed-teams-leak](late-deposits-for-destroyed-teams-leak.md) | Deposits that came after their team was destroyed were kept for good |
| [late-machine-pairs-different-members](late-machine-pairs-different-members.md) | Launchers of different ensemble members form one job |
| [late-pass-forgets-a-dead-link](late-pass-forgets-a-dead-link.md) | A socket that ran 50 ms late could forget how long a link had been dead |
| [late-spawned-job-erases-timeline](late-spawned-job-erases-timeline.md) | A job that was spawned after its parent had left its own erased the parent's timeline |
| [late-writer-blames-memory](late-writer-blames-memory.md) | A late writer blames the memory |
| [late-writer-stops-all-removals-for-good](late-writer-stops-all-removals-for-good.md) | A late writer stops all removals for good |
| [later-job-refused-after-restart](later-job-refused-after-restart.md) | A job after the restored one was refused, if its like had come before |
| [launcher-0-that-replaces-paused-one-is-never-called](launcher-0-that-replaces-paused-one-is-never-called.md) | A launcher that replaces a paused rendezvous host is never called |
| [launcher-that-replaces-paused-one-is-never-called](launcher-that-replaces-paused-one-is-never-called.md) | A launcher that was started elsewhere for a paused machine was not called |
| [lease-fails-in-silence](lease-fails-in-silence.md) | A lease that could not be written was not reported |
| [leave-does-not-join-its-threads](leave-does-not-join-its-threads.md) | `leave` could return before the library's threads had ended |
| [leaver-ends-job-behind-slow-leader](leaver-ends-job-behind-slow-leader.md) | A member that left rightly ended the job, if another's leader was slow |
| [leaving-member-turns-mismatch-into-abort](leaving-member-turns-mismatch-into-abort.md) | A late third member turned a plan's `mismatch` into an abort |
| [library-thread-dies-without-memory](library-thread-dies-without-memory.md) | The library's thread crashed a rank that had no memory left |
| [listing-passes-folder-whose-checkpoints-are-gone](listing-passes-folder-whose-checkpoints-are-gone.md) | The listing passed a copy without checkpoints |
| [listing-passes-unreadable-folder](listing-passes-unreadable-folder.md) | The listing passed a folder that it could not read |
| [load-hooks-hide-each-other](load-hooks-hide-each-other.md) | `liblandfall_mpi` and `liblandfall_shmem` hid each other's hook for new libraries |
| [locked-address-space-ends-job](locked-address-space-ends-job.md) | A rank's long `mmap` made a lane look stuck, and ended a healthy job |
| [lone-checkpoint-passes-for-allreduce](lone-checkpoint-passes-for-allreduce.md) | A checkpoint on one rank passed for the others' `allreduce` |
| [long-absent-spare-fails-next-run](long-absent-spare-fails-next-run.md) | A spare that is away beyond the silence limit at a run's end fails an identical next run |
| [long-ensemble-ends-launcher](long-ensemble-ends-launcher.md) | A long ensemble ended the launcher |
| [long-path-ends-healthy-job](long-path-ends-healthy-job.md) | Jobs without a fault ended on paths with seconds of delay |
| [long-silence-hides-firewall](long-silence-hides-firewall.md) | With a long silence limit, a firewall at start-up was called a silent node |
| [long-silence-restart-gives-up-beside-spare](long-silence-restart-gives-up-beside-spare.md) | With a raised `--silence`, a restart gave up although a spare was waiting |
| [long-suspension-fills-backlog-and-ends-job](long-suspension-fills-backlog-and-ends-job.md) | A long suspension ends a job that may restart, if only some launchers are stopped |
| [long-verdict-splits-survivors](long-verdict-splits-survivors.md) | With some 900 steps in doubt, survivors failed different ones |
| [longest-silence-ends-job-at-once](longest-silence-ends-job-at-once.md) | A `--silence` above 26,970 hours ended a healthy job at once |
| [look-up-holds-exit](look-up-holds-exit.md) | Launchers of a finished job waited for a dead name server |
| [loops-that-count-alike-fail](loops-that-count-alike-fail.md) | After one start that timed out everywhere, loops with `seed=run+node` failed all their runs |
| [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md) | Under heavy loss the verdict ended before all decisions had got through |
| [lost-contacts-split-survivors](lost-contacts-split-survivors.md) | A node that lost all its contacts was cut off from the other survivors |
| [lost-decision-hangs-verdict](lost-decision-hangs-verdict.md) | The verdict never ended if a path passed its summaries but dropped a decision |
| [lost-digest-lets-other-input-pass](lost-digest-lets-other-input-pass.md) | A spare's other input passed if node 0's last news was lost |
| [lost-node-0-leaves-no-room-for-last-checkpoint](lost-node-0-leaves-no-room-for-last-checkpoint.md) | A lost node 0 leaves no room for the last checkpoint |
| [lost-owner-file-ends-disk-at-next-restart](lost-owner-file-ends-disk-at-next-restart.md) | A purged file cost a run its disk |
| [lost-request-for-credit-never-repeated](lost-request-for-credit-never-repeated.md) | A lost request for credit was not repeated |
| [lost-run-fails-next-identical-run](lost-run-fails-next-identical-run.md) | A run that was given up made the next run of the same line fail |
| [lost-ssh-stops-run-with-status-0](lost-ssh-stops-run-with-status-0.md) | A lost ssh connection stopped a run with status 0 |
| [machine-lost-in-leave-is-not-replaced](machine-lost-in-leave-is-not-replaced.md) | A machine that died in `leave` was not replaced |
| [machine-short-of-memory-is-not-replaced](machine-short-of-memory-is-not-replaced.md) | A machine that lacked memory for the checkpoint was not the one to be replaced |
| [machine-whose-wrapper-exits-0-is-never-replaced](machine-whose-wrapper-exits-0-is-never-replaced.md) | A machine whose ranks exited with 0 before they joined was never replaced |
| [many-persistent-requests-stall-startall](many-persistent-requests-stall-startall.md) | Thousands of persistent requests, started in differing order, stalled for minutes |
| [many-plans-overflow-verdict-and-split-survivors](many-plans-overflow-verdict-and-split-survivors.md) | With thousands of plans in doubt, a step that the verdict committed failed on some ranks |
| [many-started-plans-taken-for-pause](many-started-plans-taken-for-pause.md) | Thousands of started plans were taken for a paused rank |
| [many-waiting-threads-get-error-late](many-waiting-threads-get-error-late.md) | With 1,500 steps open on a rank, the error took up to 15 s |
| [member-gets-other-folders-checkpoint-under-restarts](member-gets-other-folders-checkpoint-under-restarts.md) | A member got the checkpoint of another working folder |
| [member-resumes-from-other-input-under-mpirun](member-resumes-from-other-input-under-mpirun.md) | A member resumed from the checkpoint of another input |
| [min-block-freed-communicator-aborts-correct-job](min-block-freed-communicator-aborts-correct-job.md) | Under LANDFALL_MPI_MIN_BLOCK, a long-freed communicator could end a correct job |
| [min-block-hangs-after-other-small-calls](min-block-hangs-after-other-small-calls.md) | LANDFALL_MPI_MIN_BLOCK hung after many other small calls, and could cross two calls |
| [min-block-hangs-persistent-request-after-other-calls](min-block-hangs-persistent-request-after-other-calls.md) | LANDFALL_MPI_MIN_BLOCK hung a split persistent request if other calls came before its start |
| [min-block-hangs-ranks-whose-counts-differ](min-block-hangs-ranks-whose-counts-differ.md) | LANDFALL_MPI_MIN_BLOCK hung ranks that disagreed on the count |
| [min-block-hangs-unequal-receives](min-block-hangs-unequal-receives.md) | LANDFALL_MPI_MIN_BLOCK between two receive sizes hung the job |
| [min-block-pairs-different-calls](min-block-pairs-different-calls.md) | LANDFALL_MPI_MIN_BLOCK paired different calls after a split persistent one |
| [min-block-races-with-setenv](min-block-races-with-setenv.md) | Under LANDFALL_MPI_MIN_BLOCK, a program that called `setenv` after `MPI_Init` crashed |
| [missing-interpreter-gives-status-1](missing-interpreter-gives-status-1.md) | A script without its interpreter gave status 1, not 2 |
| [mixed-versions-hang](mixed-versions-hang.md) | Ranks of two versions spun for ever, and blamed the firewall |
| [mixed-waitall-overlooks-later-failed-request](mixed-waitall-overlooks-later-failed-request.md) | A mixed `MPI_Waitall` overlooked a failed request behind a pending one |
| [model-with-output-server-cannot-checkpoint](model-with-output-server-cannot-checkpoint.md) | A model with an output server could not checkpoint |
| [move-ends-sound-script-of-two-jobs](move-ends-sound-script-of-two-jobs.md) | A move from a slow machine ended a sound script of two jobs |
| [move-erases-timeline](move-erases-timeline.md) | A move, or a later shift, wrote over the timeline |
| [move-loses-piped-output](move-loses-piped-output.md) | A move lost the output that a rank's filter held |
| [moved-launchers-begin-afresh-beside-live-spare](moved-launchers-begin-afresh-beside-live-spare.md) | Launchers that returned at new addresses began afresh beside a live spare |
| [mpi-init-in-library-constructor-finds-no-backend](mpi-init-in-library-constructor-finds-no-backend.md) | `MPI_Init` in a library's constructor found no backend |
| [mpi-rank-is-killed-in-its-final-output](mpi-rank-is-killed-in-its-final-output.md) | An MPI rank was ended in its final output, for good |
| [mpich-5-takes-each-machine-for-another-job](mpich-5-takes-each-machine-for-another-job.md) | Under several launchers, MPICH 5 took each machine for another job |
| [mpiexec-hangs-on-rank-stuck-between-jobs](mpiexec-hangs-on-rank-stuck-between-jobs.md) | `mpiexec` never returned if a rank was stuck between two jobs |
| [mpiexec-kills-exiting-survivors-unflushed](mpiexec-kills-exiting-survivors-unflushed.md) | Under `mpiexec`, survivors that were exiting lost their buffered files |
| [mpiexec-kills-program-that-recovered](mpiexec-kills-program-that-recovered.md) | Under mpiexec, a program that had recovered with a second job was killed as it wrote its result |
| [mpiexec-kills-recovered-after-late-notice](mpiexec-kills-recovered-after-late-notice.md) | Under mpiexec, a failure that a rank first noticed after a recovery gave status 1 |
| [mpiexec-kills-recovered-beside-open-job](mpiexec-kills-recovered-beside-open-job.md) | Under mpiexec, a program that had recovered was still killed if it had two jobs at once |
| [mpiexec-never-returns-after-failure](mpiexec-never-returns-after-failure.md) | Under MPICH's mpiexec, a failed job with a stuck rank never ended |
| [mpirun-returns-before-the-last-write-to-disk](mpirun-returns-before-the-last-write-to-disk.md) | `mpirun` returns before the last write to disk |
| [neighbours-put-overtakes-deposit-and-splits-survivors](neighbours-put-overtakes-deposit-and-splits-survivors.md) | A neighbour's put overtook the deposit, and survivors differed on the step |
| [new-queue-taken-for-solitude](new-queue-taken-for-solitude.md) | A pause of 2 s behind a slow port ended a job of two nodes |
| [newer-gfortran-refuses-documented-arrays](newer-gfortran-refuses-documented-arrays.md) | From gfortran 14 on, a checkpoint refuses some arrays that the manual allowed |
| [next-member-refused-after-finished-one](next-member-refused-after-finished-one.md) | The member after a finished one was refused in every attempt |
| [next-member-takes-checkpoint](next-member-takes-checkpoint.md) | An ensemble member restored the previous member's checkpoint |
| [next-members-launcher-joins-running-job](next-members-launcher-joins-running-job.md) | A launcher of another ensemble member was given a node |
| [next-run-gets-finished-runs-checkpoint](next-run-gets-finished-runs-checkpoint.md) | The next run got a finished run's checkpoint |
| [next-run-pairs-different-members](next-run-pairs-different-members.md) | Ranks of two runs formed one job after a failed run |
| [next-run-reads-last-runs-piped-input](next-run-reads-last-runs-piped-input.md) | The next run read the piped input of the last one again |
| [no-memory-crosses-requests](no-memory-crosses-requests.md) | A call that was repeated after MPI_ERR_NO_MEM crossed later requests |
| [no-memory-in-rounds-ends-job](no-memory-in-rounds-ends-job.md) | Repeating a large call after MPI_ERR_NO_MEM ended the job |
| [node-lost-at-end-of-join-gives-error-after-20s](node-lost-at-end-of-join-gives-error-after-20s.md) | A node that was lost as the job joined gave its error after 20 s, and blamed the firewall |
| [note-puts-loops-out-of-step](note-puts-loops-out-of-step.md) | The note put loops that were in step out of step |
| [old-abi-bootstrap-crashes](old-abi-bootstrap-crashes.md) | A `Bootstrap` built with the old ABI of `std::string` corrupted the heap |
| [old-binary-loses-fortran-flush](old-binary-loses-fortran-flush.md) | A C program that was linked with 0.4.0 and a static libgfortran lost output that 0.4.0 flushed |
| [old-program-fails-with-status-0](old-program-fails-with-status-0.md) | A failed job on an older library exited with 0 |
| [one-protected-checkpoint-stops-all-removals](one-protected-checkpoint-stops-all-removals.md) | One protected checkpoint stops all removals |
| [one-rank-a-host-runs-as-jobs-of-one](one-rank-a-host-runs-as-jobs-of-one.md) | Under an unknown launcher with one rank a host, every rank ran alone |
| [one-shutdown-ends-unfinished-job-with-0](one-shutdown-ends-unfinished-job-with-0.md) | One machine's shutdown ended an unfinished run with status 0 |
| [one-sided-call-without-memory-hangs-job](one-sided-call-without-memory-hangs-job.md) | A call that found no memory halfway hung the job, or wrote after it had thrown |
| [only-the-caller-shows-both-layouts](only-the-caller-shows-both-layouts.md) | With restarts, only one launcher showed that the layouts differed |
| [open-file-turns-off-fault-watch](open-file-turns-off-fault-watch.md) | A file that was open through MPI turned off the watch for faults |
| [open-pipe-on-spare-hangs-restart](open-pipe-on-spare-hangs-restart.md) | A spare whose input stayed open hung the restart |
| [orderly-shutdowns-disable-moves](orderly-shutdowns-disable-moves.md) | Orderly shutdowns counted as faults of their machines |
| [orphan-status-113-ends-job](orphan-status-113-ends-job.md) | A rank's helper that exited with 113 ended a healthy job |
| [oshrun-x-changes-wrappers-own-variables](oshrun-x-changes-wrappers-own-variables.md) | `landfall-oshrun -x` changed the wrapper's own variables |
| [other-user-blocks-every-restart](other-user-blocks-every-restart.md) | Another user's empty folder made every restart of an MPI job fail |
| [other-user-blocks-start-up](other-user-blocks-start-up.md) | Another local user could take the doorbells' names first |
| [other-user-gets-ranks-memory](other-user-gets-ranks-memory.md) | Another user gets a rank's memory |
| [other-user-takes-launchers-vote](other-user-takes-launchers-vote.md) | Another user's empty file left a launcher's successor without a vote |
| [overlapping-get-from-self-corrupts](overlapping-get-from-self-corrupts.md) | A put or get to oneself whose ends overlap gave wrong bytes |
| [overload-hides-dead-link](overload-hides-dead-link.md) | A dead link was never reported beside a slow port or on a long path |
| [own-bootstrap-hides-failure](own-bootstrap-hides-failure.md) | The launcher exited with 0 after a failed job that had a Bootstrap of its own |
| [own-bootstrap-reruns-finished-job](own-bootstrap-reruns-finished-job.md) | The launcher did not see a job that had a Bootstrap of its own |
| [own-bootstrap-restores-other-programs-checkpoint](own-bootstrap-restores-other-programs-checkpoint.md) | A program with a Bootstrap of its own restored another program's checkpoint |
| [own-rank-order-loses-checkpoint](own-rank-order-loses-checkpoint.md) | A checkpoint was called lost if a Bootstrap had its own order of ranks |
| [own-token-fails-runs-after-failed-one](own-token-fails-runs-after-failed-one.md) | After one failed run, a machine raced through all its other runs |
| [paced-sender-forgets-black-holes](paced-sender-forgets-black-holes.md) | A paced sender kept forgetting which paths drop large datagrams |
| [path-under-408-bytes-gets-error-late](path-under-408-bytes-gets-error-late.md) | A node that got heartbeats but no alarms had its error after 7.6 s |
| [pause-in-first-beat-wastes-respite](pause-in-first-beat-wastes-respite.md) | Two harmless faults under 0.1 s apart ended a job that had just begun |
| [paused-machine-joins-next-run](paused-machine-joins-next-run.md) | A machine that missed the start of a run joined the next |
| [paused-sender-blocks-other-senders](paused-sender-blocks-other-senders.md) | A paused sender held up the other senders |
| [paused-spare-lets-job-begin-afresh](paused-spare-lets-job-begin-afresh.md) | Returned launchers began afresh while the spare was paused |
| [pending-receive-hides-deadlock](pending-receive-hides-deadlock.md) | A deadlock was not found beside a pending request, or in MPI_Waitany |
| [piped-input-of-5-kb-ends-restartable-job](piped-input-of-5-kb-ends-restartable-job.md) | A pipe of over 4 KiB ended a job that could restart |
| [plan-destructor-hangs-forked-child](plan-destructor-hangs-forked-child.md) | `~Plan` in a forked child waited for a copied mutex |
| [plans-sharing-an-array-end-job](plans-sharing-an-array-end-job.md) | Two plans on the fields of one large array ended a healthy job |
| [pmix-poll-counts-suspension](pmix-poll-counts-suspension.md) | Once Open MPI 4's server had stalled, a suspension counted against the start-up timeout |
| [pointer-component-loses-its-data](pointer-component-loses-its-data.md) | A pointer component was saved and broadcast as its address |
| [polling-gets-starve-incoming-puts](polling-gets-starve-incoming-puts.md) | Polling gets held up all puts to their node |
| [preload-breaks-calls-found-by-weak-symbol](preload-breaks-calls-found-by-weak-symbol.md) | Programs found MPI calls that only the preload had |
| [preload-counts-suspension](preload-counts-suspension.md) | Under the MPI preload, a suspension in `MPI_Init` counted against the start-up timeout |
| [preload-cuts-short-the-last-write-to-disk](preload-cuts-short-the-last-write-to-disk.md) | The preload cuts short the last write to disk |
| [preload-lets-failed-file-write-succeed](preload-lets-failed-file-write-succeed.md) | Under the preload, a collective write gave a wrong file with status 0 |
| [private-memory-fails-beside-ucx](private-memory-fails-beside-ucx.md) | Larger private buffers could not be allocated in a program that loads UCX |
| [probes-fill-slow-port](probes-fill-slow-port.md) | The library's own probes filled a slow port, and so put off errors and steps |
| [program-without-build-id-takes-others-checkpoint](program-without-build-id-takes-others-checkpoint.md) | All programs without a build ID passed for one |
| [protected-rows-arrive-as-zeros](protected-rows-arrive-as-zeros.md) | Protected rows arrived as zeros |
| [put-stream-hides-black-hole](put-stream-hides-black-hole.md) | A stream of puts hid a path that drops large datagrams |
| [queue-of-started-steps-false-deadlock](queue-of-started-steps-false-deadlock.md) | A wait behind a long queue of started steps was taken for a deadlock |
| [rank-gives-up-before-put-off-verdict](rank-gives-up-before-put-off-verdict.md) | A rank gave up just before its node's verdict, and failed a step that others passed |
| [ranks-outlive-killed-launcher](ranks-outlive-killed-launcher.md) | If its output was not read, a killed launcher left every process behind |
| [ranks-outlive-killed-mpirun](ranks-outlive-killed-mpirun.md) | Ranks went on stepping after Open MPI's mpirun was killed |
| [rate-limit-livelocks-puts](rate-limit-livelocks-puts.md) | Probes used up an emulated slow link |
| [reallocate-fills-sparse-heap](reallocate-fills-sparse-heap.md) | Moving a sparse block gave pages to both of its places |
| [rebooted-loop-catches-up-too-late](rebooted-loop-catches-up-too-late.md) | Launchers gave up on a rebooted machine whose loop of runs was catching up |
| [rebooted-loop-joins-next-member](rebooted-loop-joins-next-member.md) | A machine that rebooted in member 2 ran member 1 in one job with the others' member 3 |
| [rebooted-machines-join-next-member-after-lost-run](rebooted-machines-join-next-member-after-lost-run.md) | After a lost run, rebooted machines ran member 1 in one job with the survivor's member 2 |
| [recorded-handshake-allows-guessing](recorded-handshake-allows-guessing.md) | A recorded handshake allowed guessing the token offline |
| [rejecting-cut-loses-job](rejecting-cut-loses-job.md) | A long cut by a firewall that resets TCP lost the job |
| [relaunch-after-ctrl-c-on-cut-off-machine-ends-job](relaunch-after-ctrl-c-on-cut-off-machine-ends-job.md) | A cut-off machine's next launcher ended the job with its forerunner's Ctrl-C |
| [relayed-alarm-taken-for-lost](relayed-alarm-taken-for-lost.md) | On a long path, an alarm that was being relayed was taken for lost |
| [released-plan-loses-its-send-buffer](released-plan-loses-its-send-buffer.md) | `reset()` freed the send buffer of a released plan |
| [renamed-input-file-loses-checkpoint](renamed-input-file-loses-checkpoint.md) | Renaming the input file or the run's folder lost the checkpoint at the next fault |
| [rendezvous-name-with-two-addresses](rendezvous-name-with-two-addresses.md) | Only the first address of the rendezvous name was used |
| [repairs-overflow-shallow-port](repairs-overflow-shallow-port.md) | The verdict's repairs overflowed a slow port with a shallow queue |
| [repeated-suspensions-end-healthy-job](repeated-suspensions-end-healthy-job.md) | With `--max-restarts`, a job that was suspended four times in a row was ended as lost |
| [replaced-launcher-revives-finished-run](replaced-launcher-revives-finished-run.md) | A launcher that woke after its successor had finished the run took the next run into the old checkpoint |
| [replaced-writer-keeps-next-checkpoint-off-disk](replaced-writer-keeps-next-checkpoint-off-disk.md) | A replaced writer keeps the next checkpoint off the disk |
| [replies-starve-paced-puts](replies-starve-paced-puts.md) | On an overloaded link, some calls never got their turn |
| [resend-without-thread-fakes-success](resend-without-thread-fakes-success.md) | A request succeeded without data when no thread could start |
| [reset-before-suspension-fails-forming-job](reset-before-suspension-fails-forming-job.md) | A reset between launchers just before a suspension failed a forming job on waking |
| [reset-input-socket-passes-for-its-end](reset-input-socket-passes-for-its-end.md) | An error on the standard input reached rank 0 as its end |
| [reset-while-waiting-for-late-node-fails-job](reset-while-waiting-for-late-node-fails-job.md) | A TCP reset while launchers wait for a late node fails the job |
| [restart-begins-afresh-on-empty-disk](restart-begins-afresh-on-empty-disk.md) | A restart began afresh behind a confirmed checkpoint |
| [restart-does-not-await-finished-jobs-pieces](restart-does-not-await-finished-jobs-pieces.md) | A restart did not wait for the pieces of a job that had finished |
| [restart-ignores-memory-after-restore-from-disk](restart-ignores-memory-after-restore-from-disk.md) | A restart ignored memory after a restore from disk |
| [restart-kills-filter-with-checkpointed-output](restart-kills-filter-with-checkpointed-output.md) | A restart killed the filter that held a rank's output |
| [restart-needs-seven-times-the-state](restart-needs-seven-times-the-state.md) | After a restart a node needed up to seven times its state |
| [restart-skips-unflushed-output](restart-skips-unflushed-output.md) | A restart used a checkpoint before which the lost rank had not flushed |
| [restarts-erase-the-checkpoint-before](restarts-erase-the-checkpoint-before.md) | A restart erased the checkpoint before |
| [restore-scrambles-array-of-other-shape](restore-scrambles-array-of-other-shape.md) | A restore filled an array of another type or shape with other values |
| [restored-checkpoint-outranks-all-later-ones](restored-checkpoint-outranks-all-later-ones.md) | A checkpoint from a backup outranked all later ones |
| [restored-twin-is-removed-as-a-double](restored-twin-is-removed-as-a-double.md) | A restored checkpoint is removed as the double of a damaged one |
| [resubmission-after-sigterm-fails](resubmission-after-sigterm-fails.md) | The run after a cancelled one never started |
| [resume-as-fails-half-way-and-strands-run](resume-as-fails-half-way-and-strands-run.md) | `--resume-as` failed half way, and stranded the run |
| [resume-on-other-nodes-changes-bits](resume-on-other-nodes-changes-bits.md) | A run that resumed on another number of nodes gave other results |
| [resumed-launcher-kills-rank-in-grace](resumed-launcher-kills-rank-in-grace.md) | A launcher that was resumed first killed a rank in its grace |
| [retried-join-under-mpiexec-reads-other-round](retried-join-under-mpiexec-reads-other-round.md) | A second try of `Job()` under mpiexec read another round's answers |
| [retried-join-under-mpirun-fails-with-false-causes](retried-join-under-mpirun-fails-with-false-causes.md) | A second try of `Job()` under mpirun or srun fails with false causes |
| [retried-subset-crosses-teams](retried-subset-crosses-teams.md) | After a repeated `subset`, collectives succeeded with another team's blocks |
| [retry-loop-never-runs-again](retry-loop-never-runs-again.md) | After a lost run, a retry loop that exports its try number never forms a job again |
| [returned-launcher-mixes-after-last-restart](returned-launcher-mixes-after-last-restart.md) | A launcher that came back to a run with no restart left joined the survivor's next member |
| [returned-launcher-never-meets-survivors](returned-launcher-never-meets-survivors.md) | A returned launcher never learnt where the survivors were |
| [returned-launcher-says-finished-job-failed](returned-launcher-says-finished-job-failed.md) | A replaced launcher said that a finished job had failed |
| [rolling-restart-loses-checkpoint](rolling-restart-loses-checkpoint.md) | Restarting all launchers in turn lost the checkpoint |
| [rounds-exceed-their-memory](rounds-exceed-their-memory.md) | A preloaded transpose in rounds now and then took over 12 MiB |
| [run-stopped-by-sigterm-counts-as-finished](run-stopped-by-sigterm-counts-as-finished.md) | A run that SIGTERM had stopped counted as finished |
| [run-that-ends-on-full-disk-stays-unfinished](run-that-ends-on-full-disk-stays-unfinished.md) | A run that ended on a full disk stayed unfinished |
| [same-piped-input-ends-job](same-piped-input-ends-job.md) | The same input from a slow pipe was called different |
| [second-failed-receive-crashes-mixed-testall](second-failed-receive-crashes-mixed-testall.md) | Under Open MPI 4, a second failed receive crashed a mixed MPI_Testall |
| [second-failure-crashes-finalize](second-failure-crashes-finalize.md) | A second failure crashed MPI_Finalize under MPICH 5 |
| [second-fault-forgets-replaced-launcher](second-fault-forgets-replaced-launcher.md) | After a second fault, a replaced launcher that woke still took the next run into the old checkpoint |
| [second-job-does-not-outlast-sigterm](second-job-does-not-outlast-sigterm.md) | A second job in a process loses its last checkpoint at SIGTERM |
| [second-job-erases-timeline](second-job-erases-timeline.md) | A second job erased the first one's timeline |
| [second-job-takes-folder-during-a-restart](second-job-takes-folder-during-a-restart.md) | A second job took the folder during a restart |
| [second-mapping-gives-stale-blocks](second-mapping-gives-stale-blocks.md) | A collective on a second mapping of the heap sent old data |
| [second-mapping-of-send](second-mapping-of-send.md) | Send and receive as two mappings of one file |
| [session-request-fakes-success](session-request-fakes-success.md) | A request on a session's communicator did nothing after MPI_Finalize |
| [shared-file-drops-fortran-pipe-input](shared-file-drops-fortran-pipe-input.md) | A checkpoint dropped Fortran's piped input if a written file was open twice |
| [shmem-abort-is-silent-under-mpiexec](shmem-abort-is-silent-under-mpiexec.md) | Under `mpiexec`, an abort by the library printed no cause |
| [shmem-child-loses-guard-pages](shmem-child-loses-guard-pages.md) | A forked child's static arrays had no guard pages |
| [shmem-child-misses-stores-of-fork-handler](shmem-child-misses-stores-of-fork-handler.md) | A forked child lacked what an older fork handler stored to the statics |
| [shmem-child-on-static-stack-dies-beside-slow-call](shmem-child-on-static-stack-dies-beside-slow-call.md) | A child that is forked on a static stack dies if another thread is in a slow call |
| [shmem-child-with-static-signal-stack-dies](shmem-child-with-static-signal-stack-dies.md) | After a `dlopen`, a forked child died if the signal stack was a static array |
| [shmem-deadlock-never-ends](shmem-deadlock-never-ends.md) | An OpenSHMEM deadlock was never found |
| [shmem-exit-beside-openmp-pool-loses-output](shmem-exit-beside-openmp-pool-loses-output.md) | `shmem_global_exit` beside idle threads skipped the exit handlers |
| [shmem-exit-destroys-statics-under-threads](shmem-exit-destroys-statics-under-threads.md) | A PE that had to exit destroyed its statics under its other threads |
| [shmem-exit-from-other-thread-cuts-handlers-silently](shmem-exit-from-other-thread-cuts-handlers-silently.md) | A second thread's `exit` cut the handlers of `shmem_global_exit` short |
| [shmem-exit-leaves-hole-in-output](shmem-exit-leaves-hole-in-output.md) | A PE that was ended while it printed lost or repeated records |
| [shmem-failed-madvise-zeroes-initialized-statics](shmem-failed-madvise-zeroes-initialized-statics.md) | A `MADV_DONTNEED` that failed had zeroed initialized statics |
| [shmem-fence-lets-own-put-pass-store](shmem-fence-lets-own-put-pass-store.md) | A PE's put to itself landed after a store that followed a fence |
| [shmem-first-values-wrong-under-valgrind](shmem-first-values-wrong-under-valgrind.md) | Under Valgrind, `MADV_DONTNEED` did not give initialized statics their first values |
| [shmem-fork-into-new-pid-namespace-fails](shmem-fork-into-new-pid-namespace-fails.md) | After a `dlopen`, a fork into a new PID namespace failed |
| [shmem-fork-on-static-stack-beside-setgid-kills-pe](shmem-fork-on-static-stack-beside-setgid-kills-pe.md) | A fork on a static stack killed the PE if another thread called `setgid` |
| [shmem-fork-on-static-stack-stops-heartbeats](shmem-fork-on-static-stack-stops-heartbeats.md) | A fork on a static stack stopped the heartbeats while another thread was in a slow call |
| [shmem-forked-child-writes-parents-statics](shmem-forked-child-writes-parents-statics.md) | Just after `fork`, a child's stores reached its parent's variables |
| [shmem-free-in-destructor-cuts-exit-short](shmem-free-in-destructor-cuts-exit-short.md) | `shmem_free` in a destructor after `shmem_global_exit` skipped the other destructors |
| [shmem-global-exit-fails-under-tsan](shmem-global-exit-fails-under-tsan.md) | Under ThreadSanitizer, `shmem_global_exit(0)` ended with status 66 |
| [shmem-global-exit-from-two-threads-fails-job](shmem-global-exit-from-two-threads-fails-job.md) | `shmem_global_exit(0)` from two threads failed the job |
| [shmem-global-exit-gives-9-under-mpiexec](shmem-global-exit-gives-9-under-mpiexec.md) | Under `mpiexec`, `shmem_global_exit(5)` gave status 9 |
| [shmem-guard-page-in-static-array-crashes-fork](shmem-guard-page-in-static-array-crashes-fork.md) | A guard page in a static array crashed `fork`, or failed `shmem_init` |
| [shmem-init-calls-programs-on-exit](shmem-init-calls-programs-on-exit.md) | `shmem_init` called the program's own function named `on_exit` |
| [shmem-init-crashes-thread-that-masks-signals](shmem-init-crashes-thread-that-masks-signals.md) | A thread that blocked SIGSEGV at times died in `shmem_init` |
| [shmem-init-hangs-beside-fork](shmem-init-hangs-beside-fork.md) | `shmem_init` hung beside a thread that forked, if the allocator had fork handlers |
| [shmem-init-hangs-where-ptrace-kills](shmem-init-hangs-where-ptrace-kills.md) | `shmem_init` hung where a filter kills the callers of `ptrace` |
| [shmem-init-loses-own-threads-malloc](shmem-init-loses-own-threads-malloc.md) | `shmem_init` lost the stores of the library's own thread to the program's allocator |
| [shmem-init-loses-stores-in-pid-namespace](shmem-init-loses-stores-in-pid-namespace.md) | `shmem_init` lost other threads' stores in a PID namespace with the outer `/proc` |
| [shmem-init-loses-wakeups-on-statics](shmem-init-loses-wakeups-on-statics.md) | A thread that slept on a static during `shmem_init` never woke |
| [shmem-init-without-ptrace-undoes-suspension](shmem-init-without-ptrace-undoes-suspension.md) | Without `ptrace`, `shmem_init` undid a suspension |
| [shmem-installed-guard-is-lost](shmem-installed-guard-is-lost.md) | A guard from `MADV_GUARD_INSTALL` was lost in a forked child and at a second `shmem_init` |
| [shmem-madvise-does-not-clear-statics](shmem-madvise-does-not-clear-statics.md) | After `shmem_init`, `MADV_DONTNEED` did not clear a static array |
| [shmem-madvise-shows-zeros-in-constant-table](shmem-madvise-shows-zeros-in-constant-table.md) | During a `MADV_DONTNEED`, an initialized table read as zeros |
| [shmem-madvise-zeroes-table-in-child](shmem-madvise-zeroes-table-in-child.md) | In a forked child, `MADV_DONTNEED` could zero initialized statics |
| [shmem-mpi-hook-crashes-static-tsan](shmem-mpi-hook-crashes-static-tsan.md) | With both libraries and a static ThreadSanitizer, a program died before `main` |
| [shmem-nested-exit-gives-stale-status](shmem-nested-exit-gives-stale-status.md) | After two nested calls of `exit`, handlers of `on_exit` got an earlier status |
| [shmem-on-exit-hangs-on-loader-lock](shmem-on-exit-hangs-on-loader-lock.md) | `on_exit` hung while another thread loaded a library |
| [shmem-on-exit-through-a-library](shmem-on-exit-through-a-library.md) | A second thread cut an exit handler short if `liblandfall_shmem` was linked only through another library |
| [shmem-other-guard-pages-fail-init-or-fork](shmem-other-guard-pages-fail-init-or-fork.md) | Other kinds of guard page in a static array failed `shmem_init`, or crashed `fork` |
| [shmem-overlapping-static-corrupts](shmem-overlapping-static-corrupts.md) | An OpenSHMEM copy to oneself that shifted an array gave wrong words |
| [shmem-products-and-scans-depend-on-rounding-mode](shmem-products-and-scans-depend-on-rounding-mode.md) | OpenSHMEM products and scans depended on one PE's rounding mode |
| [shmem-put-lands-on-other-programs-variable](shmem-put-lands-on-other-programs-variable.md) | Two OpenSHMEM executables without a build id passed for one |
| [shmem-put-to-self-needs-second-copy](shmem-put-to-self-needs-second-copy.md) | An OpenSHMEM put to oneself needed as much memory again |
| [shmem-quiet-accepts-destroyed-context](shmem-quiet-accepts-destroyed-context.md) | Quiet, fence and sessions took a destroyed context |
| [shmem-remapped-static-array-gets-old-bytes](shmem-remapped-static-array-gets-old-bytes.md) | A static array that the program had mapped anew got its old bytes back |
| [shmem-removed-guard-leaves-wrong-values](shmem-removed-guard-leaves-wrong-values.md) | After `MADV_GUARD_REMOVE` a static page held wrong values |
| [shmem-second-thread-cuts-exit-handler-silently](shmem-second-thread-cuts-exit-handler-silently.md) | A second caller of `shmem_global_exit` cut a slow exit handler short |
| [shmem-short-syscall-loses-stores](shmem-short-syscall-loses-stores.md) | After `shmem_init`, a call of `syscall` could undo another thread's store |
| [shmem-static-tsan-on-exit-runs-late](shmem-static-tsan-on-exit-runs-late.md) | With a static ThreadSanitizer, handlers of `on_exit` ran after the destructors |
| [shmem-thread-on-static-stack-cannot-fork](shmem-thread-on-static-stack-cannot-fork.md) | After `shmem_init`, a thread whose stack is a static array could not fork |
| [shmem-wait-beside-signal-handler-spins](shmem-wait-beside-signal-handler-spins.md) | A wait in a PE that catches a signal took 6% of a core |
| [shmem-wait-for-signal-taken-for-deadlock](shmem-wait-for-signal-taken-for-deadlock.md) | An OpenSHMEM wait that a signal handler would end was taken for a deadlock |
| [shmem-with-mpi-loses-output-and-status](shmem-with-mpi-loses-output-and-status.md) | An OpenSHMEM program that also used MPI lost its output and its status |
| [short-cut-at-agreement-uses-up-restart](short-cut-at-agreement-uses-up-restart.md) | A short cut while an attempt was agreed used up a restart |
| [short-cut-before-join-uses-up-restart](short-cut-before-join-uses-up-restart.md) | A short cut before the ranks joined used up a restart |
| [short-cut-reruns-finished-job](short-cut-reruns-finished-job.md) | A short cut made a finished job run again |
| [short-lived-teams-end-healthy-job](short-lived-teams-end-healthy-job.md) | Making and dropping teams in a loop ended a healthy job |
| [short-lived-teams-split-survivors](short-lived-teams-split-survivors.md) | After many short-lived teams, one crash split the survivors |
| [short-rejecting-cut-fails-job](short-rejecting-cut-fails-job.md) | A short cut by a firewall that resets TCP failed a healthy job |
| [short-reset-before-join-fails-plain-job](short-reset-before-join-fails-plain-job.md) | Without restarts, a reset connection between launchers failed the next `Job` |
| [short-ssh-cut-loses-result-with-status-0](short-ssh-cut-loses-result-with-status-0.md) | A cut of ssh for 2 s lost the job's result, with status 0 |
| [short-write-spoils-whole-timeline](short-write-spoils-whole-timeline.md) | Half an event made `summary` refuse the whole timeline |
| [shutdown-before-last-restart-begins-ends-job](shutdown-before-last-restart-begins-ends-job.md) | A shutdown before the last restart had begun ended the job |
| [shutdown-ends-input-for-the-spare](shutdown-ends-input-for-the-spare.md) | A shutdown ended the input for the spare too |
| [shutdown-on-shared-link-loses-checkpoint](shutdown-on-shared-link-loses-checkpoint.md) | Launchers that handed on their pieces over a slow link were taken for lost |
| [signal-in-checkpoint-drops-output](signal-in-checkpoint-drops-output.md) | A signal during a checkpoint's flush dropped the buffer |
| [sigterm-in-next-job-unfinishes-the-last](sigterm-in-next-job-unfinishes-the-last.md) | A signal between a program's two jobs stranded its run |
| [sigterm-with-model-on-a-thread-runs-on-without-disk](sigterm-with-model-on-a-thread-runs-on-without-disk.md) | After SIGTERM, a model on a thread runs on without the disk |
| [sixth-rendezvous-address-never-tried](sixth-rendezvous-address-never-tried.md) | The sixth address of the rendezvous name was never tried |
| [skipped-member-passes-checkpoint-on](skipped-member-passes-checkpoint-on.md) | A member restored the checkpoint of a finished member that the script skipped |
| [slow-claim-drops-last-checkpoint](slow-claim-drops-last-checkpoint.md) | A slow claim drops the last checkpoint |
| [slow-exec-fails-attempt](slow-exec-fails-attempt.md) | A program that took 5 s to open failed the attempt |
| [slow-hook-or-handler-ends-job](slow-hook-or-handler-ends-job.md) | A hook or signal handler of over 5 s ended a healthy job |
| [slow-job-taken-for-hang](slow-job-taken-for-hang.md) | The driver of the fault tests took a slow job for a hang |
| [slow-name-server-fails-start](slow-name-server-fails-start.md) | No job started while a look-up of the rendezvous's name took 5 s |
| [slow-network-splits-survivors](slow-network-splits-survivors.md) | Survivors failed different steps behind a slow port or on a long path |
| [slow-page-is-taken-for-deadlock](slow-page-is-taken-for-deadlock.md) | A slow page was taken for a deadlock |
| [slow-unwinding-shows-as-mismatch](slow-unwinding-shows-as-mismatch.md) | An exception that was slow to reach the `Job` showed as `mismatch` |
| [slurm-loses-the-end-of-the-output](slurm-loses-the-end-of-the-output.md) | In a Slurm allocation, the end of the output was lost |
| [slurm-spare-hangs-on-large-input](slurm-spare-hangs-on-large-input.md) | The Slurm examples hung on a large standard input |
| [small-mtu-path-dies-after-congestion](small-mtu-path-dies-after-congestion.md) | Congestion killed a route with a small MTU |
| [small-put-lands-twice](small-put-lands-twice.md) | A put stored some bytes twice, and so undid the target's later store |
| [small-puts-starve-large-put](small-puts-starve-large-put.md) | Small puts to many nodes held up a large one |
| [spare-example-reports-failure-after-usr1](spare-example-reports-failure-after-usr1.md) | `with_spare.sbatch` reported a finished job as failed after a SIGUSR1 |
| [spare-misses-failure-and-stops-next-run](spare-misses-failure-and-stops-next-run.md) | A spare that missed a run's failure stopped the next run |
| [spare-misses-unknown-outcome](spare-misses-unknown-outcome.md) | A spare missed that a run had ended with an unknown outcome |
| [spare-outlives-job-that-left-at-sigterm](spare-outlives-job-that-left-at-sigterm.md) | A spare waited for a job whose ranks had all left at SIGTERM |
| [spare-releases-rebooted-loop](spare-releases-rebooted-loop.md) | A rebooted machine gave up with the spare, and its member 2 then joined the others' member 4 |
| [spare-runs-on-longer-input](spare-runs-on-longer-input.md) | A spare's longer input was taken for the same |
| [spare-with-other-path-is-refused-the-disk](spare-with-other-path-is-refused-the-disk.md) | A spare in another working folder was refused its own run's checkpoint |
| [spare-without-shared-folder-stops-disk-in-silence](spare-without-shared-folder-stops-disk-in-silence.md) | A spare without the shared folder stops the disk in silence |
| [spares-short-cut-stops-next-run](spares-short-cut-stops-next-run.md) | A spare that missed the end of a run stopped the next one |
| [sparse-heap-filled-on-reuse](sparse-heap-filled-on-reuse.md) | Allocating sparse bytes again touched all their pages |
| [spawned-job-destroys-parents-timeline](spawned-job-destroys-parents-timeline.md) | A job from MPI_Comm_spawn emptied its parent's timeline |
| [spent-vote-hides-dead-link](spent-vote-hides-dead-link.md) | A vote that nobody needed hid a dead link, and the job hung |
| [split-refused-halfway](split-refused-halfway.md) | A large `split` was refused on one rank after its first step |
| [srun-drops-last-checkpoint-after-crash](srun-drops-last-checkpoint-after-crash.md) | `srun` drops the last checkpoint after a crash |
| [stale-file-handle-drops-checkpoints-in-silence](stale-file-handle-drops-checkpoints-in-silence.md) | A stale file handle drops checkpoints in silence |
| [stand-in-leaves-checkpoint-unmarked](stand-in-leaves-checkpoint-unmarked.md) | A checkpoint that was sealed without node 0 had no `was-whole` |
| [started-calls-grow-memory-under-mpich-4](started-calls-grow-memory-under-mpich-4.md) | Started calls with a derived type leaked under MPICH 4.0 |
| [started-step-on-stalled-disk-taken-for-pause](started-step-on-stalled-disk-taken-for-pause.md) | A started step on a mapped file was taken for a paused rank when the disk stalled |
| [static-libgfortran-breaks-plugin](static-libgfortran-breaks-plugin.md) | A program with a static libgfortran crashed in a Fortran plugin's I/O, or lost its output |
| [static-libgfortran-loses-output](static-libgfortran-loses-output.md) | With a static libgfortran, a checkpoint left Fortran output unflushed |
| [static-libgfortran-with-closed-unit-fails-checkpoint](static-libgfortran-with-closed-unit-fails-checkpoint.md) | With a static libgfortran, a closed unit 0 or 6 made every checkpoint fail |
| [step-timeout-kills-suspended-ranks](step-timeout-kills-suspended-ranks.md) | `--step-timeout` killed ranks that were suspended |
| [stopped-helper-ends-job-after-lost-rendezvous](stopped-helper-ends-job-after-lost-rendezvous.md) | After a lost rendezvous, a rank's stopped helper ended the job |
| [stopped-rank-holds-launcher](stopped-rank-holds-launcher.md) | A launcher waited for ever if its only rank was stopped and its machine cut off |
| [stopped-spare-exits-129](stopped-spare-exits-129.md) | A paused spare left with SIGHUP, though nobody had sent that |
| [stopped-test-child-gets-hangup](stopped-test-child-gets-hangup.md) | A unit test's stopped child died of SIGHUP |
| [store-of-forked-child-false-deadlock](store-of-forked-child-false-deadlock.md) | A wait for a forked child's store was taken for a deadlock |
| [stuck-card-ends-job-with-fixed-ports](stuck-card-ends-job-with-fixed-ports.md) | With fixed ports, a stuck card blocks the sound one |
| [successful-job-kills-last-copy-in-silence](successful-job-kills-last-copy-in-silence.md) | A successful job killed its last archiver in silence |
| [summary-blames-clock-after-first-machine-crashes](summary-blames-clock-after-first-machine-crashes.md) | With an empty first file, `summary` took a clock's offset for a slow rank |
| [summary-blames-equal-ranks](summary-blames-equal-ranks.md) | `summary` called equal ranks slow in teams of two |
| [summary-blames-rank-that-waits-in-waitany](summary-blames-rank-that-waits-in-waitany.md) | `summary` blamed the rank that waited in `MPI_Waitany` |
| [summary-blames-waiting-rank](summary-blames-waiting-rank.md) | `summary` counted spinning in `wait_until` as computing |
| [summary-misses-late-rank-in-mixed-waitall](summary-misses-late-rank-in-mixed-waitall.md) | `summary` missed the late rank if a mixed `MPI_Waitall` had two carried requests |
| [summary-misses-rank-that-blocks-most-of-the-run](summary-misses-rank-that-blocks-most-of-the-run.md) | `summary` named nobody, though one rank blocked the others for most of the run |
| [summary-takes-overlapped-work-for-clock-offset](summary-takes-overlapped-work-for-clock-offset.md) | `summary` took work between a plan's start and wait for a clock's offset |
| [survivors-ended-before-their-error](survivors-ended-before-their-error.md) | The launcher ended survivors before they had their error |
| [suspended-job-blames-a-link](suspended-job-blames-a-link.md) | A suspended job blamed a link on waking, if only some engines had stopped |
| [suspension-as-engine-starts-fails-job](suspension-as-engine-starts-fails-job.md) | Three waits of start-up still counted a suspension |
| [suspension-during-join-fails-job](suspension-during-join-fails-job.md) | A job that was suspended while some ranks waited in `Job()` failed on waking |
| [suspensions-with-lost-probes-end-healthy-job](suspensions-with-lost-probes-end-healthy-job.md) | Four suspensions ended a healthy job, if a keep-alive was lost in each |
| [sweep-over-two-variables-mixes-runs](sweep-over-two-variables-mixes-runs.md) | A nested loop over two variables formed one job of two runs |
| [temporary-ipv6-address-ends-job](temporary-ipv6-address-ends-job.md) | A job ends when a temporary IPv6 address expires |
| [tests-await-mpirun-with-open-fence](tests-await-mpirun-with-open-fence.md) | Two tests waited for an mpirun that hangs in its own ending |
| [tests-race-with-unawaited-launchers](tests-race-with-unawaited-launchers.md) | Tests looked for leftover processes while a launcher was still ending |
| [thread-given-mpi-comm-world-false-deadlock](thread-given-mpi-comm-world-false-deadlock.md) | A thread that was given `MPI_COMM_WORLD` passed for MPI's own, and a healthy job ended as a deadlock |
| [thread-started-while-joining-false-deadlock](thread-started-while-joining-false-deadlock.md) | A thread that began during `Job()` was overlooked by the deadlock detector |
| [throwing-hook-crashes-job-destructor](throwing-hook-crashes-job-destructor.md) | A hook that threw during `~Job` called `terminate` |
| [throwing-hook-fails-moved-reallocate](throwing-hook-fails-moved-reallocate.md) | A hook's exception made `reallocate_bytes` throw after it had moved the block |
| [timeline-at-file-limit-kills-job](timeline-at-file-limit-kills-job.md) | A timeline that reached `ulimit -f` killed the job |
| [timeline-closes-programs-file](timeline-closes-programs-file.md) | A second job's timeline closed one of the program's files, and took its output |
| [timeline-disk-stall-ends-job](timeline-disk-stall-ends-job.md) | A stall of the timeline's disk ended a healthy job |
| [timeline-mixes-jobs-that-run-side-by-side](timeline-mixes-jobs-that-run-side-by-side.md) | Jobs that formed side by side shared one timeline |
| [timeline-of-failed-job-lacks-steps](timeline-of-failed-job-lacks-steps.md) | The timeline of an interrupted job or a crashed rank lacked its steps |
| [timeline-of-next-container-run-is-stale](timeline-of-next-container-run-is-stale.md) | Under MPICH in a container, a new run left the old run's timeline in place |
| [timeline-thread-keeps-failed-rank-alive](timeline-thread-keeps-failed-rank-alive.md) | With `--timeline`, a survivor whose last thread had ended never exited |
| [timelines-side-by-side-lost-in-rank-containers](timelines-side-by-side-lost-in-rank-containers.md) | With a container for each rank under MPICH, jobs side by side erased each other's timelines |
| [transpose-in-place-holds-back-error](transpose-in-place-holds-back-error.md) | A transpose in place held back its error, and took five times its memory |
| [twin-launchers-run-on-both-sides-of-cut](twin-launchers-run-on-both-sides-of-cut.md) | If a launcher that is only cut off is started again, both sides of a cut can run the job |
| [two-jobs-get-one-mpi-name](two-jobs-get-one-mpi-name.md) | Two jobs with one run id had one name for MPI |
| [two-jobs-pass-the-memory-check](two-jobs-pass-the-memory-check.md) | Two jobs that start together could both pass the check of free memory |
| [two-node-launcher-calls-finished-job-failed](two-node-launcher-calls-finished-job-failed.md) | In a job of two nodes, a replaced launcher still said that the finished job had failed |
| [two-nodes-follow-each-other](two-nodes-follow-each-other.md) | Two survivors each took the other's verdict |
| [two-replaced-launchers-say-checkpoint-is-lost](two-replaced-launchers-say-checkpoint-is-lost.md) | Two replaced launchers that hear each other call the checkpoint lost |
| [two-short-cuts-before-join-use-up-restart](two-short-cuts-before-join-use-up-restart.md) | Two short cuts before the ranks joined used up a restart |
| [unconfirmed-decision-splits-survivors](unconfirmed-decision-splits-survivors.md) | A decision that awaited its confirmation split the survivors on a long path |
| [unheard-node-0-uses-last-restart](unheard-node-0-uses-last-restart.md) | A plan that started no rank used the last restart, if its node 0 was slow |
| [unpacked-backup-resumes-from-other-jobs-state](unpacked-backup-resumes-from-other-jobs-state.md) | A backup resumed from another job's state |
| [unread-output-loses-restart](unread-output-loses-restart.md) | Output that nobody read cost a restart |
| [until-done-requeues-whole-ensemble](until-done-requeues-whole-ensemble.md) | One member's time limit queued a whole array again |
| [until-done-runs-finished-job-twice](until-done-runs-finished-job-twice.md) | The example that queues itself ran a finished job twice |
| [until-done-saves-nothing-under-export](until-done-saves-nothing-under-export.md) | Under `sbatch --export`, the example that queues itself saved nothing |
| [until-done-stops-before-done](until-done-stops-before-done.md) | Slurm called an unfinished run COMPLETED |
| [unusable-interpreter-gives-status-1](unusable-interpreter-gives-status-1.md) | An interpreter that may not be executed gave status 1 |
| [unused-dead-link-ends-job](unused-dead-link-ends-job.md) | A dead link that no call needed ended the job |
| [upgrade-in-place-loses-checkpoint](upgrade-in-place-loses-checkpoint.md) | After an upgrade in place, a restarted job began at step 0 |
| [upgrade-leaves-fortran-bugs](upgrade-leaves-fortran-bugs.md) | The upgrade steps did not say that Fortran programs need a new build |
| [valgrind-options-lose-checkpoint](valgrind-options-lose-checkpoint.md) | Under Valgrind, a restart was refused its checkpoint if Valgrind's options differed |
| [varying-private-sizes-exhaust-addresses](varying-private-sizes-exhaust-addresses.md) | Buffers of varying sizes used up a rank's addresses |
| [verdict-exhausts-engines-addresses](verdict-exhausts-engines-addresses.md) | Under `ulimit -v` a job without a fault failed at `leave` |
| [verdict-lost-under-address-limit](verdict-lost-under-address-limit.md) | Under `ulimit -v` the engine died as it wrote its verdict |
| [verdict-on-dead-link-starts-afresh](verdict-on-dead-link-starts-afresh.md) | A cut during the verdict on a dead link put the error off to 7.7 s |
| [very-late-strays-put-off-error](very-late-strays-put-off-error.md) | A few datagrams that strayed for over 30 s put off an error by 15 s |
| [votes-of-many-plans-taken-for-dead-link](votes-of-many-plans-taken-for-dead-link.md) | The votes of many started plans kept a small socket full, and a live link was taken for dead |
| [wait-for-restored-checkpoint-gives-false](wait-for-restored-checkpoint-gives-false.md) | `wait_for_disk` is false for a checkpoint that came from the disk |
| [wait-until-sees-store-late](wait-until-sees-store-late.md) | `wait_until` saw another thread's store after 280 ms, not 100 |
| [waitall-fails-beside-persistent-allreduce](waitall-fails-beside-persistent-allreduce.md) | MPI_Waitall failed beside a persistent collective of MPICH's |
| [waitall-hides-fault](waitall-hides-fault.md) | MPI_Waitall and MPI_Testall hid a failed request behind one of MPI's |
| [wary-launchers-wait-for-ever](wary-launchers-wait-for-ever.md) | Two launchers that had each seen an earlier run waited for each other for ever |
| [wide-fortran-kinds-restore-into-each-other](wide-fortran-kinds-restore-into-each-other.md) | A `real(10)` array restored into `real(16)` |
| [woken-node-ends-restart-with-success](woken-node-ends-restart-with-success.md) | A woken launcher ended a running restart with status 0 |
| [woken-rank-reads-freed-array](woken-rank-reads-freed-array.md) | A rank that woke from a pause read an array that its owner had freed |
| [wrapped-rank-killed-in-its-grace](wrapped-rank-killed-in-its-grace.md) | A program inside a wrapper was killed 3 s into its grace |
| [wrapper-that-exits-0-loses-grace-with-status-0](wrapper-that-exits-0-loses-grace-with-status-0.md) | A wrapper that exited with 0 had its program killed, with status 0 |
| [writer-killed-in-restore-is-not-replaced](writer-killed-in-restore-is-not-replaced.md) | A writer that is killed in a restore is not replaced |
| [writer-lost-near-the-end-drops-last-checkpoint](writer-lost-near-the-end-drops-last-checkpoint.md) | A writer that is lost near the end drops the last checkpoint |
| [writer-that-fails-to-start-is-never-retried](writer-that-fails-to-start-is-never-retried.md) | A writer that fails to start is never tried again |
