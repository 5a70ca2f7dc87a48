# A successful job killed its last archiver in silence

**Found by** an independent tester (a model).

**How it showed.** A model archived each file with `execute_command_line(..., wait=.false.)`. The last archive was cut short, with status 0 and no message.

**Cause.** Whatever was left 3 s after the ranks got SIGKILL. That time was meant for engines.

**Fix.** What the ranks have started gets `--grace`, and the launcher says after 3 s that it waits. Then it names what is left, and sends SIGTERM, and SIGKILL 2 s later.
The status stays 0, since nothing tells an archiver from a monitor that never ends.

**Cost.** A job that leaves a daemon ends `--grace` later.

**Test.** `restart.helpers.Archivers`.
