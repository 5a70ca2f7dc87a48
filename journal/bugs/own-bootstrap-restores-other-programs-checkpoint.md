# A program with a Bootstrap of its own restored another program's checkpoint

**Found by** an independent tester (a model), part: leads.

**How it showed** The second of two members, with different arguments, ended with the first one's answer and
status 0 after one killed rank.

**Cause** Only the launcher's own Bootstrap told it of a Job, but every Job handed over checkpoints. All those
of other Bootstraps had one name and number, and the longer series won.

**Fix** Every Job registers with a launcher that may restart it, whatever its Bootstrap
(`checkpoint/registration.cpp`). The vote of joining sums a name for the command lines and a random number for
the Job, and each request carries that number.

**Cost** Three small messages from each rank for each Job, and 16 bytes in the vote of joining.

**Test** `restart.checkpoints.Owners`: `test_a_job_with_its_own_bootstrap_gets_its_own_checkpoint`.
