# A dropped plan's farewell put off the error for a dead link

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed.** A dead link held a farewell to one rank of a node, and then lost a vote to another. That rank waited 5.0 to 5.3 s for
its error, and 3.5 s without the farewell (G25).

**Cause.** [An earlier fix](spent-vote-hides-dead-link.md) let a needed wait pass a spent one. But a lost vote counts as spent too, until
its target's node has missed it for 1.5 s. The farewell kept the node's turn for full probes so long, and the vote's silence began only then.

**Fix.** A wait has one of three stakes: an unawaited farewell, a spent vote, or a need. None holds up one with a higher stake. The wait
is 3.5 s again.

**Cost.** A rank may probe three peers of one node at once, and still four in all.

**Test.** `unit.StepHandler.ALostVoteIsTimedFromTheStartBesideAFarewell`.
