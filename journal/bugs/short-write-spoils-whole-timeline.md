# Half an event made `summary` refuse the whole timeline

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. A disk was full for a moment. One rank wrote half an event, and another appended to it. The
file was no JSON any more.

**Cause**. The short write stayed in the shared file, and the reader forgave an error only at the end.

**Fix**. The writer blanks out half an event. A rank that is killed as it writes cannot, so `summary` also
skips such a line, in older files too.

**Cost**. None.

**Test**. `fit.slow_rank.Summary` (`test_half_an_event_spoils_no_other`), and `fit.timeline.Records`
(`test_whole_events_up_to_the_limit_on_files`) for the writer.
