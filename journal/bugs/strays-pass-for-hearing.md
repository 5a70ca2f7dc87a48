# A few stray copies gave a deaf node a sign of life

**Open.** Only for three or more copies that come in order and about 1 s late, just as through a new queue. The error is
then later by less than their delay, which the rule on queues allows and the simulator's judge does not
(`sim.strays_in_turn.late_error`, expected to fail). Nothing at the receiver tells them apart in time.
That suite copies every datagram, up to 5 s late. Then 12% of its errors are late, by up to 3 s. If a fifth are copied, 1% are.

**Found by** the simulator (`in_turn` 910010681 and 910011521).

**How it showed**. A node was paused, cut off inward and paused again. The error came after 6.22 s, or a silence of
5.5 s went unnoticed.

**Cause**. A node counts as hearing others while late datagrams reach it through a queue, however short. Its socket had
overflowed in the first pause, so late copies of what it had dropped came in order. Three of them in 0.4 s, each over
1.4 s old, made up a queue of 0.03 s. In the other schedule a single one did: the node's job clock still stood near
zero, and the first late datagram seemed to continue a stretch that began at zero.

**Fix**. The first late datagram begins a stretch. Late datagrams count as hearing only if their delay is what a new
queue can have grown to, or once the queue is believed to be over 0.5 s.

Dropped: always waiting for those 0.5 s ended 21 of 3,000 jobs of `hidden_queue_pause`, against 8 before and 9 now.
Ignoring only heartbeats fixed neither schedule, as the copies were data.

**Test**. `sim.in_turn.strays_are_no_hearing`.

`overlaps` 910001396, an error after 5.27 s that was found with these, was the judge's. It kept the losses of two dead
links of one rank together, so the second counted as needed from when the first was.
`sim.overlaps.second_link_is_needed_later` replays it.
