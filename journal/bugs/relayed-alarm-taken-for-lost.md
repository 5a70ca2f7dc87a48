# On a long path, an alarm that was being relayed was taken for lost

**Found by** the simulator (`long_path` 1200001073).

**How it showed.** A rank aborted, and one node's error said that only the smallest datagrams of that rank's node reach it.

**Cause.** The node got the halted one's heartbeats directly, and its alarm by way of another. It waited 0.7 s for the
alarm, on a path of 1.4 s.

**Fix.** The delay of the path is added to that time.

**Cost.** A link that passes heartbeats but no alarm gives its error later by that delay.

**Test.** `sim.long_path.alarm_is_on_its_way`.
