# The interrupt that the launchers advised ended other launchers

**Found by** an independent tester (a model).

**How it showed.** Six of eight machines had rebooted. SIGINT for one new launcher, to start it again with `--predecessor-is-dead`, ended the other new ones.

**Cause.** A new follower hears only the coordinators. If those are new too, it meets no launcher of the run, and takes itself for a member of a job that has yet to begin.

**Fix.** It counts as a spare if any launcher that it hears knows of a run. And those that know of one obey no launcher that has never been in a plan.

**The same advice did more harm.** A new launcher may be an heir by then, and left with the only copy of its pieces. It now hands them on first, unless a second SIGINT comes.

**Not built.** Followers could copy the run from their guides. But new launchers would then pass a run that has ended to each other for ever.

**Cost.** An heir that is interrupted exits only once it has handed on its pieces.

**Tests.** `restart.Interrupts`.
