# Votes that were lost twice were mended four to a round trip, and a healthy job ended

**Found by** an independent tester (a model), part: the core's fixes.

**How it showed.** 4,000 started steps on a path of 50 ms, with a port of 10 Mbit/s and a queue of 10 kB, ended with "waits for rank 0, which is
leaving the job". Milder set-ups took 12 to 19 times as long as before.

**Cause.** [The limit of four such votes](votes-of-many-plans-taken-for-dead-link.md) never grew, even on an idle link.

**Fix.** It is a window. Each such vote that arrives adds one, and each that is lost again takes an eighth.

**Cost.** The tester's job takes 11 s, where it took 7 with no limit at all.

**Test.** `unit.Starvation.VotesThatWereLostTwiceSpeedUpOnAClearPath`.
