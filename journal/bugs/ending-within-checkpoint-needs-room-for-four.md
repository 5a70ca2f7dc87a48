# A job that ends within a checkpoint needs room for four

**Found by** an independent tester (a model).

**How it showed.** The manual stated it as a limit. With room for three, neither the confirmed checkpoint nor the next might be finished.

**Cause.** A node cannot know whether another has seen the newer one confirmed, so all wrote both at once.

**Fix.** They finish the older one first. A node that has seen the newer one confirmed skips the older. The others learn that from a part of the newer without its counterpart, and node 0 then removes the older.

**A first try** failed at seed 38 of that new campaign: a late node wrote its part of the older one after node 0 had removed it. So a node now looks before it writes, and node 0 goes on removing while it waits.

**Cost.** Up to 2 s more at such an end, if a node is lost too. See also [the loss of node 0](lost-node-0-leaves-no-room-for-last-checkpoint.md).

**Test.** `restart.disk.tight_simulator`.
