# Launchers that were all started again began afresh in silence

**A rule now.** Where no trace exists, only a folder can tell. So launchers [demand one](../first-start.md), or the word that there is none.

**Found by** a reviewer (a model). The manual had it as a limit of P8.

**How it showed.** Every launcher was killed after a checkpoint, and started again with the same run id. The restore found nothing, and the job ended with 0.

**Cause.** Only a live launcher could tell a new one of the run.

**Fix.** Each launcher keeps a trace of its run in `/dev/shm` and `/var/tmp`: its newest attempt, the names that have had a checkpoint, and the last attempt after which the user was told of the run's end.
One open trace on any machine rules out a first attempt. With a folder that attempt runs, and its restore fails if the folder has nothing.

| Wrong guess | What showed it | Now |
|---|---|---|
| A mark of the checkpoint is enough. | `restart.runs.Endings` and `Inputs`: a killed launcher's mark blocked the id, though a spare had finished the run. | Those that saw the end keep that in their traces. |
| Any error may clear the mark. | On paper: machines that each time out alone, or a spare that gives up behind a cut, say nothing of a lost checkpoint. | Only the error that names it does, or the end of a member of the newest attempt. |
| The last word of a launcher need not show its trace. | `restart.Traces`: the others lost their reason to refuse. | It goes only from the files. |
| A hash of 0 means no checkpoint. | That is the hash of the empty name. | The trace has a set of names. |
| The id alone names a run. | Two testers' scripts give each run a new token instead. | Id, token, port and working folder must all be equal. |

**Cost.** Whoever kills a run's launchers and reuses its id gets that error once. A run that lost a launcher or restarted leaves two small files on each machine.

**What is left, and why.** Let every launcher start where no trace of the run is, and hear no old launcher. Its command line, its files and all that it receives are then the same as if the run had never been.
It must begin in that case, and so it begins in this one. Only storage that outlasts the machines can tell the two apart, which is `--checkpoint-dir`.
Another working folder is a choice, and no necessity: the trace is there, but projects that share a machine do not know each other's ids.
So is [a new container with an empty folder](restarted-container-drops-trace.md).
A trace reaches the disk a moment after the first checkpoint, so a loss of all power within that moment is such a case. A later one is not. That too is a choice: the checkpoint could wait for the disk.

**Tests.** `restart.traces.AllKilled`, `restart.Traces` and `simulate-restarts --disks`. What is left is `restart.KnownIssues.LaunchersThatAllLackATraceBeginAfresh`.
