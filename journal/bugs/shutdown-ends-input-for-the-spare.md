# A shutdown ended the input for the spare too

**Found by** an independent tester (a model).

**How it showed.** Each launcher read the same live stream. Machine 0 was shut down with its feeder. On the spare, rank 0 got an end of file after 20 of 40 observations, with status 0.

**Cause.** The launcher took its dead feeder for the end of the input, and told all others.

**Fix.** The end of a live stream counts, and reaches rank 0, only if no shutdown comes within a second.

**Cost.** With restarts on several machines, rank 0 sees such an end a second later. A rank that ignores SIGTERM and waits for input sits out its grace.

**Test.** `restart.attempts.Inputs`.
