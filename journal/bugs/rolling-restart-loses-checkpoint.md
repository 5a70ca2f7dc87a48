# Restarting all launchers in turn lost the checkpoint

**Found by** an independent tester (a model).

**How it showed.** Each launcher got SIGTERM and was started again, with no attempt in between. The last old one left without an heir, and the new ones said that too few remembered the job.

**Cause.** Only a launcher of the run could be an heir, and a new one joined the run only with an attempt.

**Fix.** If no launcher of the run stays, the heir is a new one that has met the run under way, and so could not have begun afresh anyway. It joins the run with the pieces. That gives it no vote that it did not have.

New launchers that met only leaving ones still began afresh, in case the job had been cancelled and submitted again. The simulator's judge had been
loosened to allow that (`26ddc42`), which a reviewer (a model) found. With the strict judge, `--shutdowns` failed at seeds 33, 133 and 403. A leaving launcher now counts
like any other if it has the same command line. Counting all failed a run that followed a cancelled one under the same id, with other arguments.

**What is left.** Launchers whose command lines all differ can still begin afresh in that way. So can any, if the last old one gets SIGTERM before it has met a new one:
it then takes all others to be leaving, and seeks no heir. A tester lost the checkpoint so with gaps of up to 0.03 s and no spare.

**Tests.** `restart.Shutdowns.OfAllLaunchersInTurnKeepTheCheckpoint`, `restart.Shutdowns.LetNoLauncherThatMeetsOnlyLeaversBeginAfresh` and `restart.simulator.shutdowns`.
