# A spare's other input passed if node 0's last news was lost

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Node 0's TCP was cut while its ranks read a line from a pipe and made a checkpoint. Then its machine
was lost. The spare had another line, and the job finished with status 0.

**Cause.** The digest of the input went only with the launchers' heartbeats, which no checkpoint waits for.

**Fix.** Rank 0 gets the digest from its launcher as a checkpoint begins, the first collective spreads it, and every
launcher stores it with the pieces. To wait for an acknowledgement would have tied checkpoints to TCP.

**Cost.** 16 more bytes in one vote of each checkpoint.

**Test.** `restart.machines.Inputs`.
