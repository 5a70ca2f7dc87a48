# Ctrl-C on the last node leaves no word for an absent spare, and the next run fails

**Found by** an independent tester (a model), part: the later fixes.

**How it showed.** The spare was cut off, node 1 was killed, and node 0 got SIGINT. The next run failed after its start-up timeout, with
"too few launchers remember the job". 0.4.0 fails without the kill too.

**Cause.** A launcher that hears nobody [leaves no last words](relaunch-after-ctrl-c-on-cut-off-machine-ends-job.md), since it may be the one that is cut off.
A peer that is known to be gone counts as unheard.

**Fix.** It does leave them if no more launchers are left than there are spares, not counting those that are known to be gone. A restart needs
one more that remembers the job, and a new launcher comes to remember it only while it runs. So the words then end no job that could have gone on.

**Considered and not built.** Leaving them whenever a peer is gone. That would bring the other bug back where one launcher of many dies, and
this one is then cut off.

**Cost.** None. A node that is lost without a word, as by a power cut, still counts as one that may be waiting.

**Test.** `restart.machines.LastNodes`, and `network.StrandedLauncher` for the other bug.
