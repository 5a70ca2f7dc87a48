# A job that runs in slices of 0.1 s on a lossy network may be ended

**Found by** the project itself: 1 of over 200 recorded jobs under faults.

**How it shows.** All ranks and engines are stopped for 0.5 s after every 0.1 s, under the profile `hostile`. Within 15 s about a third of such
jobs end with "has been silent for 3s", though a suspension must not count (P7). 0.4.0 has it too.

**Cause.** Not traced. A slice has room for one heartbeat, and 5% are lost.

**Open.** It was found too late to try a fix. Slices of 1 s pass.

**Test.** The expected failure is `known.short-slices-end-lossy-job`.
