# A job went back to its disk while the holders of its checkpoint lived

**Found by** the restart simulator, once it had `--disks`.

**How it showed.** A restart gave up the checkpoint in memory, though all its pieces were there. With an empty folder the job then failed (seed 248, and 403 and 1123 of `--theme rolling`).

**Cause.** Launchers go back once pieces have been missing for `--silence`. That time also counted while only the planner missed a holder. And for launchers that had just been started again, it counted while a leaver was handing the pieces on.

**Fix.** A member that another launcher hears is awaited up to `--startup-timeout`. Any leaver's word starts the time anew.

**Cost.** Such a restart may come that much later.

**Tests.** `restart.simulator.disks.*`.
