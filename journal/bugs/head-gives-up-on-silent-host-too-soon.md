# Under `--hosts`, the command gave a silent host only 3 s

**Found by** an independent tester (a model), by reading.

**How it showed.** After a signal, a connection that stalled for 3 s made the command return while that host's ranks still had their grace. And if a spare was shut down while the other connections stalled, the command ended a healthy job.

**Cause.** The short limit is for a host that the job has ended without. The command also used it after any signal, and after any launcher's exit.

**Fix.** A launcher that leaves the others to go on does not count. After a signal, a silent host has `--grace`.

**Cost.** If all hosts are silent, Ctrl-C takes `--grace` unless it is pressed again. If a batch system signals only the launchers, a host that has just been lost is awaited for `--startup-timeout`.

**Test.** `launch.hosts.Silences`.
