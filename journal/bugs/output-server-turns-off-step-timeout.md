# An output server turns off `--step-timeout`

**Open.** **Found by** an independent tester (a model).

**How it shows.** A model hangs beside a rank that is in no job. The option does nothing, and nothing says so.

**Cause.** A launcher counts as forming while any of its ranks is in no job, and only launchers that are past that count the time.

**Not tried.** The same state decides which ranks a lost launcher ends, so the watch needs one of its own.

**Test.** `known.output-server-turns-off-step-timeout`.
