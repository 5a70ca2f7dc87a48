# A job that ran in slices of 0.1 s on a lossy network was ended

**Found by** the project itself: 1 of over 200 recorded jobs under faults.

**How it showed.** All ranks and engines were stopped for 0.5 s after every 0.1 s, under the profile `hostile`. Within 15 s about a third of such
jobs ended with "has been silent for 3s", though a suspension must not count (P7).

**Cause.** Each suspension held back a few datagrams, and those of several in a row passed for a queue. A node that lacks its echo beats every 10 ms, but not if a queue explains that.
So each slice had one heartbeat, sent before the node had heard anybody, and it renewed no sign of life.

**Fix.** For one beat after its own outage, a node that lacks its echo beats urgently, queue or not.

**A wrong guess** was that the node still took the job for suspended. Mending that left 105 of 2,000 jobs ended, against 103.

**Cost.** Up to ten more heartbeats after a pause.

**Test.** `sim.slices.1`. None of 2,000 jobs ends now, and real jobs pass too.
