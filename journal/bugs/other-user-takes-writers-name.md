# Another user could end a job by taking its writers' names

**Found by** an independent tester (a model).

**How it showed.** That user saw the socket of one node's writer, and bound those of the others. The job ended with "Address already in use".

**Cause.** Each name was a simple hash of the job's id and the node.

**Fix.** It is a keyed hash, with a secret that only the ranks have.

**Cost.** One small allreduce when a job first uses its folder.

**Test.** `restart.disk_faults.Names`.
