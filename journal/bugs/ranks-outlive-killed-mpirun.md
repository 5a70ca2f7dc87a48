# Ranks went on stepping after Open MPI's mpirun was killed

**Found by** an independent tester (a model), part: clients.

**How it showed.** After `kill -9` of `mpirun`, ranks and engine ran on, where an MPI program's end. 0.4.0 had it too.

**Cause.** A rank disconnects from PMIx once it has joined, and had no other tie to its launcher.

**Fix.** It finds Open MPI's daemon among its ancestors, and aborts the job at the first heartbeat after that is gone. A rank in a PID
namespace of its own sees no such ancestor.

**Cost.** One `readlink` a heartbeat, under Open MPI.

**Test.** `launch.other_launchers.OpenMpi`, `test_ranks_end_once_mpirun_is_killed`.
