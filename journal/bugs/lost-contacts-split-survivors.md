# A node that lost all its contacts was cut off from the other survivors

**Found by** an independent reader (a model), part: the judges. P6 had exempted such a node.

**How it showed**. With the nodes at distances ±1, ±2, ±4, … of one node dead, that node blamed itself and settled
alone. The old code splits the survivors in 7 of 30 schedules of `lost_contacts`.

**Cause**. Heartbeats and alarms took a fixed graph.

**Fix**. A node whose next two nodes are silent greets those that follow, up to the first that it hears, and a
greeted node answers. Every part of a split graph has such a node, so the survivors form a ring. Alarms take these
links too. Every node with a fresh proof is a member of the verdict, so it is one even if all who had it as a
contact are dead.

**Cost**. A node that is cut off sends up to 64 more heartbeats a beat. Nothing without a fault.

**Test**. `sim.lost_contacts.1`.
