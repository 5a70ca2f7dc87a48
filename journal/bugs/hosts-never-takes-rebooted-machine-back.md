# `--hosts` does not start a lost launcher again

**Open.** **Found by** an independent tester (a model).

**How it shows.** A job shrinks after a host's reboot, and stays small though the host is back.

**Cause.** The command calls each host once. [The patch of later features](../later-features.md) has a fix, which depends on its other changes.

**Test.** `known.hosts-never-takes-rebooted-machine-back`.
