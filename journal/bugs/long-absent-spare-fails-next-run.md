# A spare that is away beyond the silence limit at a run's end fails an identical next run

**Open.** To the spare, new launchers after an end that it missed look like nodes that have all lost their memory, and such a job
must not begin afresh. Considered: members could wait `--startup-timeout` for every silent launcher, which would delay each
job that has lost a machine by a minute. Or they could leave a note on disk, which launchers do not do.

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** The second run failed without running: "too few launchers remember the job".

**Test.** `known.long-absent-spare-fails-next-run`.
