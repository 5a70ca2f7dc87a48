# With restarts, only one launcher showed that the layouts differed

**Found by** an independent tester (a model), part: operator.

**How it showed.** The launcher that called stopped and showed both layouts. The others waited for the deadline,
and said only that it did not join.

**Cause.** The launcher that refused a caller forgot why.

**Fix.** It adds both layouts to its own last line. It still waits, since the caller may be left from another
run, or be started again with the right options.

**Cost.** None.

**Test.** `restart.runs.Beginnings`, `test_show_both_layouts_on_the_launcher_that_was_called_too`.
