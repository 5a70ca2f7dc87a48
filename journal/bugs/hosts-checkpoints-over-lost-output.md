# Under `--hosts`, checkpoints were confirmed over lost output

**Found by** an independent tester (a model).

**How it showed.** The disk of `>> out` filled, and the job failed. The next run resumed beyond lines that were never written. The same followed a killed command, if the model
checkpointed on SIGTERM, and a lost host.

**Cause.** A checkpoint's flush reached only the deputy's pipe.

**Fix.** The command acknowledges each frame of output once it has written it. After its flush a rank asks the deputy for a receipt (`bootstrap/output_receipt.hpp`).
The deputy empties its pipes, and answers once all that is acknowledged. If it has lost the command by then, the checkpoint fails.

**Cost.** A checkpoint that follows output takes a round trip to the command, and waits while that is suspended or its reader has stopped.
When the command is killed, a checkpoint on SIGTERM fails if a rank has printed since, so the next run repeats the steps since the one before.

**Test.** `restart.deputies.Receipts`.
