# The listing called a sound folder damaged, for a user who may only read it

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A monitor listed a running job's folder twice within 20 s, on a read-only sshfs. It got "every checkpoint is damaged or missing".

**Cause.** Only a change refreshes a FUSE listing. The old one named checkpoints that the job had since replaced.

**Fix.** `statvfs` goes to the server, and tells a checkpoint that is gone from one that is damaged. If none is left, the command waits for the cache to expire, and exits with 2 after 30 s.

**Cost.** That wait.

**Test.** `restart.upkeep.Sshfs`.
