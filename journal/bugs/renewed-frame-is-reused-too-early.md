# After a renewal, a frame's memory could be reused before the card had read it

**Found by** an independent tester (a model).

**How it showed.** In the simulator, `fabric_cuts` with seed 7700846. It was never seen on real processes.

**Cause.** A write's completion was still queued when its link was renewed. The frame went again, and the old completion passed for that of the new write.
The rings left it to each card to hide such events. The simulated card hid only later ones. By reading, libfabric's card hid both, so real jobs were safe, but no test reached that code.

**Fix.** The rings number a link's connections, and ignore the outcome of a write on any but the present one. A card only hands that number back, so the simulator now runs the code that real jobs do.

**Cost.** Four bytes for each write that is under way.

**Test.** `unit.RingsTest.AnAbandonedWritesCompletionFreesNoCells`, `unit.RingsTest.AnAbandonedWritesFailureSparesTheNewConnection` and `sim.fabric_cuts.old_completion_frees_no_frame`.
