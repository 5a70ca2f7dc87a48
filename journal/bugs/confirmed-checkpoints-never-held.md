# Checkpoints were confirmed that no launcher held

**Found by** an independent tester (a model), part: restarts.

**How it showed** 64 ranks under a hard `ulimit -n 64` confirmed every checkpoint. One killed rank then ended
the job with "the checkpoint is lost".

**Cause** Ranks sent their memory files to the launcher and did not wait for an answer. The kernel drops a
descriptor for which the receiver has no room, and the launcher's complaint only closed later start-ups.

**Fix** Each rank waits until its launcher says that it holds the pieces, before the barrier that confirms. A
request that the launcher cannot serve fails the job, and a lack of descriptors names `ulimit -n`.

**Cost** Two round trips to the launcher in each checkpoint. A launcher that is paused beyond `--silence` ends
the attempt at the next checkpoint, where it used to take a full socket.

**Test** `restart.checkpoints.Memory`: `test_a_checkpoint_that_the_launcher_cannot_hold_is_not_confirmed`.
`test_a_launcher_that_is_paused_alone_is_replaced` expected a checkpoint made during the pause to be restored.
It now demands that none is confirmed then, and that the one before is restored.
