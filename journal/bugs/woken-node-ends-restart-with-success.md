# A woken launcher ended a running restart with status 0

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Node 0 paused for 5 s while its rank worked after `leave`. The others restarted on the
spare. Node 0 woke and declared success, and all launchers killed the new attempt and exited with 0, with half
of the output.

**Cause.** A member whose ranks had succeeded went back to planning when another fell silent, though that one
could still count it as done. And `succeeded` was obeyed from any attempt of the run.

**Fix.** Success and restart now exclude each other. A member whose ranks have succeeded or left stays out of
all plans until it hears of one whose ranks failed before leaving. Success needs every member to have
succeeded. An ending is obeyed only if it is about the newest attempt known.

**Cost.** A machine that is lost after all ranks have left is no longer replaced: the others cannot tell that
from its having exited with 0. They say that the outcome is unknown, and exit with 1.

**Test.** `restart.runs.Endings`, `test_a_node_that_pauses_after_leaving_is_awaited`. The simulator's ranks
now work for up to 8 s after leaving, and its judge allows success only once every node's have exited, and no
attempt after they left. It no longer demands success where a member loses its memory after that.
