# After a renewal, a frame's memory may be reused before the card has read it

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** In the simulator, `fabric_cuts` with seed 7700846 reports it. It has not been seen on real processes.

**Cause.** Inferred from the trace: the completion of the frame's first write is taken after the renewal, and passes for that of the second. The peer has read the frame by then, and ignores its label. What the second write spoils would fail its checksum.

**Test.** The expected failure `sim.fabric_cuts.frame_reused_too_early`.
