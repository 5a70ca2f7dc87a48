# Late copies of an alarm put off the verdict

**Found by** the simulator (`in_turn` 1810008287).

**How it showed.** On a network that duplicates a fifth of its datagrams, 14 survivors had their error after 5.0 s, not 4.6 s (P4).

**Cause.** A verdict that lacks a member waits beyond its deadline while news is on its way. An alarm that its sender marks as news
counts even if the receiver knows its steps, since it has held up what follows it in a queue. Each late copy of one counted again, and the
engines passed that on to each other.

**Fix.** An engine notes the numbers of the alarms that had news, and counts each once. Without copies nothing changes.

**Cost.** During a verdict an engine keeps about 50 bytes for each such alarm.

**Test.** `sim.in_turn.copies_are_no_news` and `unit.Verdict.IsNotPutOffByALateCopyOfNews`.
