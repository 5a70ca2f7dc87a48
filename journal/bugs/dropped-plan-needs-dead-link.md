# Dropping a finished plan made a dead link needed, and ended the job

**Found by** an independent tester (a model), part: the core.

**How it showed.** A link was down for 6 s, while all ranks destroyed a finished plan and computed. It was back before the
next call, but the job had ended.

**Cause.** Destroying a plan starts a farewell vote in the background, and its link counted as needed.

**Fix.** A farewell needs its link only once its leader has seen the vote of a member that started the plan. That is
enough: each round of a vote takes such a member's word to every node of a larger group, so it reaches whoever holds the
member up. The link is probed all along, so the error then comes at once. A node that lacks only farewells no longer says
that it may be missing a vote, which would have made the link needed for finished steps.

A first idea was a mark in heartbeats that some call waits. Any late member would have set it.

**Cost.** None. No message has changed.

**Test.** `network.UnusedLink`, whose ranks now also destroy a plan, and `sim.dropped_plan.1`. Of its 60 seeds 44 fail
without the fix, and 16 if a farewell never needs its link.
