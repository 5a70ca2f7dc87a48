# Restarting all launchers in turn lost the checkpoint

**Found by** an independent tester (a model).

**How it showed.** Each launcher got SIGTERM and was started again, with no attempt in between. The last old one left without an heir, and the new ones said that too few remembered the job.

**Cause.** Only a launcher of the run could be an heir, and a new one joined the run only with an attempt.

**Fix.** If no launcher of the run stays, the heir is a new one that has met the run under way, and so could not have begun afresh anyway. It joins the run with the pieces. That gives it no vote that it did not have.

New launchers that met only leaving ones still began afresh, in case the job had been cancelled and submitted again. The simulator's judge had been
loosened to allow that (`26ddc42`), which a reviewer (a model) found. With the strict judge, `--shutdowns` failed at seeds 33, 133 and 403.

The next fix (`c31c09b7`) let a leaving launcher count only if it had the same command line. That left two holes, and in both the job began at step 0 and exited with 0. Command lines
may differ by machine. And a last old launcher that had yet to meet a new one took all for leaving, and sought no heir: in 10 of a tester's 15 runs, with gaps of up to 0.03 s and no spare.

Now every launcher with the run's id counts, the last ones wait for a successor wherever one can exist, and a cancelled job's launchers exit together.
[The design](../handing-on.md#when-no-launcher-stays) has the options, and shows what is left.

The tester also saw a new spare that alone had met the old run. It held the members back until it gave up, and they then began afresh. Such a spare now counts as missing.

**Cost.** The last launchers wait 3 s for a successor, unless all were told to end at once.

**Tests.** `restart.shutdowns.Rolling`, `restart.simulator.rolling`, `restart.planted.successors_are_not_awaited` and `restart.Shutdowns`.
