# A timeline that reached `ulimit -f` killed the job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. The job ended with SIGXFSZ. It ran without `--timeline`.

**Cause**. The write at the limit raises that signal. The short write before it also left half an event in the
shared file.

**Fix**. The writer thread blocks all signals, so it gets an error, names the limit and gives the timeline up.
Half an event is overwritten with blanks, so the file still parses.

**Cost**. None.

**Test**. `fit.timeline.Records` (`test_whole_events_up_to_the_limit_on_files`).
