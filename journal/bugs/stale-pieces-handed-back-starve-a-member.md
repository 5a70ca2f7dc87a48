# A spare handed obsolete pieces back, which starved a member

**Found by** an independent tester (a model).

**How it showed.** A spare inherited pieces and stayed idle. When it stepped in much later, it sent them to a member, whose peak rose from four to six times its state. Under a memory limit, every restart failed.

**Cause.** [The hand-back](inherited-pieces-starve-the-restore.md) took inherited pieces of any checkpoint.

**Fix.** It takes only those of the checkpoint that the attempt restores.

**Cost.** None.

**Test.** `restart.Surplus.HasOnlyPiecesOfTheCheckpointToRestore`.
