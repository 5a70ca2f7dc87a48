# A node that gets heartbeats but no alarms has its error after 7.6 s

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it shows.** A path begins to drop datagrams over about 250 to 407 bytes. The other nodes have their error in time.

**Cause.** An alarm needs 408 bytes. The node is content until the others exit, and then waits for its own cut.

**Left to try.** Take `has_halted` in a heartbeat for an alarm.

**Test.** `known.path-under-408-bytes-gets-error-late`, which is expected to fail.
