# Two survivors each took the other's verdict

**Found by** the simulator (`queued_vote_lost_node` 7800021), when a draft of the deposits had shifted its schedule.

**How it showed.** A node was lost while another's way out held 22 s of data. An allreduce succeeded on the fast survivor
and failed on the slow one (P6).

**Cause.** An engine whose floods nobody echoes follows what it hears of the others. The slow node held an unconfirmed
decision, heard the fast one ask about that step, and gave the decision up. The fast node had heard nobody for so long that
it had no members, so it was unheard too. It got the slow node's first flood 22 s late, and took the decision from it.

**Fix.** An engine that takes a decision from a node that is no member floods it as its own, so its follower sees what it
will do. Neither waits for an echo over a step that both know to be decided. Without that, each waited for the other to
fall silent.

**Cost.** Such an engine sends further floods, and each decision that it takes counts as news, for which the verdict waits.

**Test.** `unit.Verdict.IsTheSameOnTwoNodesThatFollowEachOther`.
