# A few stray copies gave a deaf node a sign of life

**Open in part.** `strays_in_turn` copies every datagram, up to 5 s late, and has sockets of 24 kB. About 1 error in 250 is still late there, by up to 2.5 s, where 12% were.
In the one that was traced, the alarms overflowed those sockets and choked the verdict. `sim.strays_in_turn.late_error` allows 3 in 300.

**Found by** the simulator (`in_turn` 910010681 and 910011521).

**How it showed**. A node was paused, cut off inward and paused again. The error came after 6.22 s, or a silence of
5.5 s went unnoticed.

**Cause**. A node counts as hearing others while late datagrams reach it through a queue, however short. Its socket had
overflowed in the first pause, so late copies of what it had dropped came in order. Three of them in 0.4 s, each over
1.4 s old, made up a queue of 0.03 s. In the other schedule a single one did: the node's job clock still stood near
zero, and the first late datagram seemed to continue a stretch that began at zero.

**Fix**. The first late datagram begins a stretch. Late datagrams count as hearing only if their delay is what a new
queue can have grown to, or once the queue is believed to be over 0.5 s.

Three or more copies in order still passed for a new queue. But a queue goes on where the socket left off, and strays come out of the hole that the full socket made. So a late datagram
that was sent while the socket lay unread counts only if its number follows the last from that sender. After one that does not, none of that time counts, neither as a queue nor as distance.
Of 2,000 schedules 248 had been late. The first half of that rule left 9, and the whole 1. The [longer gap in a stretch](avoidable-splits-under-loss.md) gave some of that back.

Dropped: always waiting for those 0.5 s ended 21 of 3,000 jobs of `hidden_queue_pause`, against 8 before and 9 now.
Ignoring only heartbeats fixed neither schedule, as the copies were data.

**Test**. `sim.in_turn.strays_are_no_hearing`.

`overlaps` 910001396, an error after 5.27 s that was found with these, was the judge's. It kept the losses of two dead
links of one rank together, so the second counted as needed from when the first was.
`sim.overlaps.second_link_is_needed_later` replays it.
