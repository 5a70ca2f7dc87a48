# Engines that waited for their cores took each other for distant, and gave a late error

**Found by** the simulator (`late_engines` 260). The suite had excused errors of up to 6 s.

**How it showed.** A node died while the others' engines waited up to 0.1 s at a time for a core. An error came after 5.8 s (P4).

**Cause.** A heartbeat says for how long its sender has held it. That time was no queue, but it still counted as distance, over which a verdict waits 1 s for news.

**Fix.** It counts as neither. The slowest of 2,000 errors takes 4.8 s, and the suite excuses none.

**Cost.** None.

**Test.** `sim.late_engines.waits_for_cores_are_no_distance` and `unit.LeaseOfNode.TakesNoWaitForACoreForDistance`.
