# Harmless cuts in a row failed `leave` on one node

**Found by** an independent reader (a model), part: the judges, from `short_respites` 9702900 on 22ad6b0.

**How it showed**. The others left, and the node that had been cut off twice for 2 s ended with an error. The judge
took a node that had left for unheard, and passed that.

**Cause**. The decision to leave was resent only after a probe, for which the moment between two cuts was too short.

**Fix**. An engine that leaves sends the decision with each heartbeat, and so with each answer to an unheard node.
The judge no longer accepts a node's leaving as the cause of an error.

**Cost**. While an engine leaves, one more datagram with each heartbeat. The protocol changes: an obituary may carry that
decision.

**Test**. `sim.cuts_at_leaving.1`.
