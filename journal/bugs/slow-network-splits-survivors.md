# Survivors failed different steps behind a slow port or on a long path

**Found by** the simulator (`slow_port_faults` 200500383 and 202500493 on f7e08b6), and an independent tester (a
model) on real processes with seconds of delay.

**How it showed**. A step succeeded on one untouched node and failed on another. The old code does so in about 4 of
100 schedules of the new suite `slow_silence`, and in as many of `long_path`.

**Cause**. Timers ended the verdict while a decision was on its way: the deadline of 4.6 s, the rule that refuses a
member unheard for 0.35 s, and the ranks' last resort. A decision was sent only when asked for, which takes a round
trip. And a queue's delay dropped out of all ages at once, 2.5 s after it was last seen, so that alarm and deadline
could fall in one pass.

**Fix**. The deadline ends the verdict only when nothing is moving. Members spread a count of the news that any of
them has had, and each waits while it grows, while a member is on its way to the same state, or while late datagrams
come that were sent before a halt. Meanwhile ranks are shown an age at which they do not give up. No member is
refused as late while datagrams come late. On a slow network decisions go out unasked. A queue's delay runs down and
does not leap.

Tried first: waiting only where a long queue was already known left 7 splits in 100 of `slow_silence`, since the
floods build a queue of their own. Showing ranks the true age up to 4.6 s made them kill a waiting engine. Sending
all decisions unasked whenever a queue had been seen made 56 of 1,200 errors late, and sending them only while
heartbeats are slow or the deadline is near makes 8.

A node whose every datagram is held up unseen beyond the deadline still counts as cut off: see `hidden-queue.md`.

**Cost**. Where the deadline and a right answer conflict, the error is late: see `late-errors-behind-slow-port.md`.
The formats of heartbeats and alarms changed.

**Test**. `sim.slow_silence.agrees`, `sim.directed.decisions_behind_slow_port`,
`sim.long_path.1`, `planted.verdict_ends_by_the_clock`.
