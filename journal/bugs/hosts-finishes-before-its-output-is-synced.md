# Under `--hosts`, a run finished before the command's own output was synced

**Found by** an independent tester (a model).

**How it showed.** `landfall run --hosts ... > result` gave 0 on a login machine, which then lost its power. The result was empty, and the run counted as finished.

**Cause.** Each launcher syncs its own machine. The command only writes what the ranks print, and gave its receipt after `write`.

**Fix.** After its own sync, a launcher asks for a receipt that the command gives only after `fdatasync` of its standard streams. A failure ends the run unfinished.

**Cost.** One more round trip to the command at the end of a run that has a folder. A filter behind the command is still the script's to sync.

**Test.** `restart.hosts_results.Syncs`.
