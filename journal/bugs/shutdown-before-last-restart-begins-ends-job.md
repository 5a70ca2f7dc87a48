# A shutdown before the last restart had begun ended the job

**Found by** an independent tester (a model).

**How it showed.** One launcher got SIGTERM while no rank had started. All ended, and the checkpoint was lost. SIGKILL was survived.

**Cause.** Signals and leaving counted restarts, while planning also heeded the excuses of an attempt.

**Fix.** `may_run_again` asks the same rule for excuses as planning does.

**Cost.** None.

**Test.** `restart.LastRestart.OutlivesAShutdownBeforeItsRanksHaveStarted`.
