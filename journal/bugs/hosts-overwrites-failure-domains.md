# `--hosts` gave all hosts the command's failure domain

**Found by** an independent tester (a model).

**How it showed.** Each host's login set its rack. With the command on a machine of rack A, all were in A, and the loss of rack B lost a confirmed checkpoint.

**Cause.** The command passed its own variable on, over the host's. So it did with the interface, the port and the engines' CPUs.

**Fix.** The command takes `LANDFALL_FAILURE_DOMAIN` out of its environment, so that `srun` and the like do not carry it either. Only `localhost` gets it.
`--failure-domain` is refused for several hosts. For the other three settings a host's own variable outranks the command's, and an option outranks both.

**Cost.** A line with both `--hosts` and `--failure-domain` must drop the option, which never kept any copies apart.

**Test.** `restart.deputies.Variables`.
