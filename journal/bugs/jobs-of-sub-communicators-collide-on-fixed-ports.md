# Jobs of sub-communicators collide on fixed ports

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** Under `--port`, some of a machine's ranks are in a job when all join a second. That cannot bind its ports.

**Cause.** Each process counts its own jobs to choose the base, while the ports are laid out for the machine.

**Test.** The expected failure `known.jobs-of-sub-communicators-collide-on-fixed-ports`.
