# A power cut filled output with zeros

**Found by** an independent tester (a model).

**How it showed.** The manual's recipe left 40 of 100 records behind 187 zero bytes, and the run exited with 0.

**Cause.** The checkpoint was synced, and the output before it was not. The recipe then lengthened the file.

**Fix.** The program [registers its files](../output-at-checkpoints.md), and any other refuses the checkpoint.

**Cost.** A line for each file, and a sync at each checkpoint.

**Test.** `restart.registered.PowerCuts` and `restart.registered.Refusals`.
