# Thousands of persistent requests, started in differing order, stall for minutes

**Open.**

**Found by** an independent tester (a model), part: the MPI preload.

**How it shows.** Two ranks start 20,000 persistent allgathers in opposite orders, and are not done after 45 s. In the
same order it takes seconds.

**Cause.** Each request has a team of its own, and each test is a pass over all active teams. The watcher tests every
request while it holds the lock that every start needs.

**Tried and failed.** A break of 25 ms after each 25 ms of the watcher's look. The case still was not done after 45 s, and
the change was dropped.

**Left to try.** Let `Steps::advance` visit only the teams that have news.

**Test.** `known.many-persistent-requests-stall-startall`, which is expected to fail.
