# Both copies of a piece lay on one machine, though the job had two

**Found by** an independent tester (a model), part: restarts.

**How it showed** Two of three nodes shared a machine. Its loss ended the job with "the checkpoint is lost".

**Cause** Each node kept the pieces of exactly one other, which cannot avoid a machine that has most of the
nodes. Also, machines were told apart only by their names.

**Fix** Such a machine's nodes go round the other nodes as often as it takes. Machines are told apart by their
boot ids, and by their names if all ids are equal.

**Cost** On such a layout, a node of a smaller machine keeps the pieces of several nodes.

**Test** `restart.Keepers.AreOnOneOtherNodeAndOnAnotherMachineIfThereIsOne`, which used to excuse this case.
No test has two kernels.
