# A batch script without `exec` loses the checkpoint of a stop

**Open.** **Found by** an independent tester (a model).

**How it shows.** At a cancel, the script's shell dies of SIGTERM, and Slurm kills `landfall run` within 2 s. The ranks stop in order, but their checkpoint is refused if one has printed a line since.

**Cause.** A checkpoint needs a receipt for its output, which a deputy without its command denies on purpose.

**Not tried.** The deputy could grant receipts once it has had SIGTERM itself.

**Test.** None. The tester showed it under a real Slurm with `proctrack/pgid`.
