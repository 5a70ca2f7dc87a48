# Restarting all launchers in turn lost the checkpoint

**Open in part.** New launchers that meet only leaving ones are a new job, and begin from the start or from the disk. That is also what they see when a job is cancelled and submitted again under one id.
It takes a restart of all within a few seconds.

**Found by** an independent tester (a model).

**How it showed.** Each launcher got SIGTERM and was started again, with no attempt in between. The last old one left without an heir, and the new ones said that too few remembered the job.

**Cause.** Only a launcher of the run could be an heir, and a new one joined the run only with an attempt.

**Fix.** If no launcher of the run stays, the heir is a new one that has met the run under way, and so could not have begun afresh anyway. It joins the run with the pieces. That gives it no vote that it did not have.

**Tests.** `restart.Shutdowns.OfAllLaunchersInTurnKeepTheCheckpoint` and `restart.KnownIssues.LaunchersThatMeetOnlyLeaversBeginAfresh`.
