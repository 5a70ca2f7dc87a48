# A restart needed descriptors, threads or room that its checkpoints had not

**Found by** an independent tester (a model), in five forms. In the first three, one kill ended a job that had checkpointed well.

| How it showed | Cause | Fix |
|---|---|---|
| 544 ranks under `ulimit -n 1024` lost job and checkpoint. | A launcher holds each old rank's file until each new rank has stored its own. | The first checkpoint is refused, with the number that a restart needs. |
| Every restart of 480 ranks failed, for a user other than root. | Linux refuses a send while the user has too many descriptors on their way, and the launcher ignored that. | `PieceSender` tries again. After 1 s the rank names the limit. |
| Near `ulimit -u`, the launcher exited with restarts left. | It started threads to free memory and to keep the folder, and did not expect a refusal. | It frees the memory itself then, and tries the other thread again. |
| A rank that kept 1,648 pieces got success for a checkpoint that its launcher had dropped. | One packet listed all pieces of a file, and was cut at 64 KiB. Nothing compared their number. | Lists are split, and the launcher confirms only the number that the rank has sent. The way back no longer overflows a socket either. |
| State that drifted among 12 ranks took 48 times its size. | Room for a piece never shrank. | It is freed once the piece is an eighth smaller. |

A rank that has no descriptor left for a piece took it for a damaged one, by reading. It now names the limit.

**Not chosen.** Holding fewer descriptors. A file that is only mapped cannot be handed on without privileges, and one that is parked in a socket counts against the same limit.

**Cost.** A job that could checkpoint but never restart is now refused. State that shrinks and grows by over an eighth gets new pages each time.

**Left.** A spare or an heir with a lower limit than the first attempt's launchers is not checked, since a refusal there would lose the checkpoint.

**Test.** `restart.limits.*`, whose three cases fail at `fcba93a1`, and `restart.PieceSender.*`.
