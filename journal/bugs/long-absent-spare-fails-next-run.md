# A spare that is away beyond the silence limit at a run's end fails an identical next run

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** The second run failed without running: "too few launchers remember the job".

**Cause.** To the spare, new launchers after an end that it missed looked like nodes that have all lost their memory, and such
a job must not begin afresh.

**Fix.** A launcher that ends while another of its run is silent leaves its last status in its
[note](late-machine-pairs-different-members.md). The next one of that session hands it to whoever is still in that run.

**Considered and not built.** Waiting `--startup-timeout` for every silent launcher would delay each job that has lost a machine.

**Open.** A next run that starts in new sessions has no notes, and still fails without running. A note for the whole machine was not built:
a launcher in a new session may be an operator's replacement for a lost one, and two sessions may share a token and an address.

**Test.** `network.AbsentSpare`. What is left is `known.long-absent-spare-fails-next-run`.
