# The launcher kept a finished program's whole heap

**Found by** an independent tester (a model), part: restarts.

**How it showed** In a script of two programs, 512 MiB stayed in use for the first one's 16 bytes of state.

**Cause** The launcher holds the ranks' memory files, and freed what is no checkpoint only when the attempt
ended.

**Fix** Once the checkpoint's Job has left, the launcher puts a lock on each file as the ranks opened it, and
opens it anew. The lock goes with the last process that has the file open or mapped, and the launcher then
frees all but the pieces. The end of the rank's own process would not do, since a child may still read that
memory.

**Cost** The launcher looks four times a second until then.

**Test** `restart.checkpoints.Memory`: `test_of_a_finished_program_is_freed_but_for_its_checkpoint`.
