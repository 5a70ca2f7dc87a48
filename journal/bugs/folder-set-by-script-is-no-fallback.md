# Launchers did not go back to a folder that the job's script had set

**Found by** an independent tester (a model).

**How it showed.** With `LANDFALL_CHECKPOINT_DIR=saved ./model` in a script, the loss of both holders of a piece ended the job, though the checkpoint was on disk.

**Cause.** Launchers looked only at their own settings.

**Fix.** Each checkpoint says whether its job has a folder, and so does the run's [trace](new-launchers-begin-afresh.md).

**Cost.** None.

**Test.** `restart.traces.ScriptsFolders`.
