# A spare that is away beyond the silence limit at a run's end fails an identical next run

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** The second run failed without running: "too few launchers remember the job".

**Cause.** To the spare, new launchers after an end that it missed looked like nodes that have all lost their memory, and such
a job must not begin afresh.

**Fix.** A launcher that ends while another of its run is silent leaves its last status in a
[note](late-machine-pairs-different-members.md). The next one of that machine, with the same user, token, address and node rank, hands it
to whoever is still in that run.

**First attempt.** The note was the session's, so a next run in new sessions still failed. It was feared that another session's launcher
might be no successor. But the status names its run, and is true whoever passes it on.

**Considered and not built.** Waiting `--startup-timeout` for every silent launcher would delay each job that has lost a machine.

**Cost.** Such a launcher leaves a second small file, until a job starts from that machine. The launchers have one more kind
of message.

**Test.** `network.AbsentSpare`.
