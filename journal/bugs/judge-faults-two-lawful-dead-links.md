# The simulator's judge faulted two dead links whose errors were in time

**Found by** the simulator, on fresh seeds: `long_path` 940000187 and `faults` 940000089.

**How it showed.** The judge reported errors 20.9 s and 7.0 s after the link had died.

**Cause.** Both were the judge's.

- In the first, the link lost only the acknowledgments of a vote that had arrived, and the step succeeded everywhere. P7
  forbids an error for that. The first call that needed the link came 10.6 s later.
- In the second, only one end had anything on the link. It raised the alarm after 3.4 s, and a second dead link cut it off
  in that instant. The others saw a silence that began then, and P7 allows no error for 2 s of it. The judge allowed for
  a second link only if it died before the alarm.

**Fix.** What two ranks say is no need while they have traded only votes, and all have arrived. An end that is cut off
before its alarm has had time to be heard has the deadline of its silence. Two ranks that have traded data are judged as
before, so a fresh seed may show the first form again.

A first draft took a vote that was still in flight for a need that lasted, and faulted 2 of 2,000 of `dropped_plan`.

**Cost.** None to the product. The judge accepts a later error in these two cases.

**Test.** `sim.long_path.link_is_needed_later` and `sim.faults.second_link_cuts_off_the_alarm`.
