# Ctrl-C on the last node leaves no word for an absent spare, and the next run fails

**Found by** an independent tester (a model), part: the later fixes.

**How it showed.** The spare was cut off, node 1 was killed, and node 0 got SIGINT. The next run failed after its start-up timeout, with
"too few launchers remember the job". 0.4.0 fails without the kill too.

**Cause.** A launcher that hears nobody [leaves no last words](relaunch-after-ctrl-c-on-cut-off-machine-ends-job.md), since it may be the one that is cut off.
A peer that is known to be gone counts as unheard.

**Open.** No fix was tried. Not counting such a peer would bring the other bug back where one launcher dies and this one is then cut off. That
bug lost a checkpoint, and this one loses only a start.

**Test.** `known.interrupt-of-last-node-is-hidden-from-absent-spare`.
