# Jobs of sub-communicators collided on fixed ports

**Open** for two jobs at once that share a machine but none of its ranks, such as two halves. Like two programs, they need bases of their own.

**Found by** an independent tester (a model).

**How it showed.** Under `--port`, some of a machine's ranks were in a job when all joined a second. That could not bind its ports.

**Cause.** Each process counted its own jobs to choose the base, while the ports are laid out for the machine.

**Fix.** At start-up the ranks tell each other how many ports their jobs have, and those of a machine begin after the most.

**Cost.** Eight more bytes for each rank in the first gather.

**Test.** `mpi.fixed_ports_beside_a_smaller_job`, and the expected failure `known.jobs-of-sub-communicators-collide-on-fixed-ports` for the halves.
