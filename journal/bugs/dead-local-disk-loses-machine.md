# A machine whose `/var/tmp` had failed was lost at the next restart

**Open in part.**

**Found by** an independent tester (a model).

**How it showed.** The disk hung or turned read-only during a run. A rank failed, and after 30 s that machine's launcher left. 0.5.0 needed no disk.

**Cause.** The vote could be neither updated nor removed, and a successor would trust it after a reboot.

**Fix.** The launcher goes on in one of two ways, at once if the write fails, and otherwise after 30 s.

| If | Then | It is safe since |
|---|---|---|
| The members and the roll are those on the disk, and no member has accepted another plan | The old record stands for the new attempt. | A successor's vote counts only beside a member, and each knows of all those attempts. One that goes back to the folder skips the 1,000 ballots that may be unrecorded. |
| The others have the votes | It drops the plan and takes a new vote, which it never writes to the disk. | That is a death of the old vote's holder, and a newcomer. |

**What is left.** Members or voters have to change, and that needs this vote. The launcher then leaves as before. Let A and X run, with a spare S, and let X's disk fail and A be cut off.
If X and S went on, and X then rebooted, A and X's successor would see just what they see if X had crashed at the cut. There they must go on from A's checkpoint. Here that is older than a confirmed one.
So votes can outlast a crash, or this restart can be had, but not both.
That proof needs an A that may live. The launcher also leaves if the lost member is known to be dead, or has left in good order. Nothing shows that to be necessary, and it is open.

The judge objected to `--disks --dead-disks --seed 73`. There every rank has exited with 0, launcher 0 has found that the run succeeded, and all machines crash 27 ms later, before a launcher has exited.
The next launchers begin a new run, as documented. The judge took a run for over only at a launcher's exit, and now also does at a success that it has checked against the ranks.

**Cost.** A vote that was taken anew does not outlast a crash. A hung disk delays one restart by 30 s.

**Test.** `restart.Records.OnADeadDisk*`, `restart.traces.Crashes`, and `restart.simulator.dead_disks.*`. `restart.planted.any_old_record_is_enough` goes on regardless, and restores an older checkpoint. What is left is `restart.KnownIssues.ADeadDiskStopsAChangeOfMembersThatNeedsItsVote`.
