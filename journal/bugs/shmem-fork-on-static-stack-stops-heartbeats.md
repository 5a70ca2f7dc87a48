# A fork on a static stack stopped the heartbeats while another thread was in a slow call

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** A healthy job ended with "has been paused for 3s".

**Cause.** The tracer of the fork waited without end for a thread that `ptrace` could not interrupt, and kept all others stopped.

**Fix.** It gives up after a second, and the PE goes on. [The child then
dies](shmem-child-on-static-stack-dies-beside-slow-call.md), as it did before there was a tracer.

**Cost.** That child, which lived if the other call ended in time. The threads that could be stopped stay so for up to a
second.

**Test.** `shmem.fork_beside_slow_call`.
