# A restart used a checkpoint before which the lost rank had not flushed

**Found by** an independent tester (a model), part: restarts.

**How it showed** A launcher was shut down during a checkpoint. The others restarted from that checkpoint, and
lines that the lost rank had printed before it never appeared.

**Cause** A rank flushed after its piece had gone to its keeper, and the survivors' copies are enough for a
restart.

**Fix** It flushes before the checkpoint's first collective.

**Cost** None.

**Test** `restart.checkpoints.Output`: `test_of_a_node_that_is_lost_in_its_flush_is_written_again`.
The tester's script finds no gap in 110 shutdowns, once it is allowed more than its 99 restarts.
