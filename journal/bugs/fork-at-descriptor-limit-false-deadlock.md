# A child that is forked at the limit of descriptors is missed by the deadlock detector

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the third batch of fixes.

**How it shows.** A wait for that child's store ends the job with "can never end".

**Cause.** [Its mark](child-that-closes-descriptors-false-deadlock.md) needs a free descriptor in the child.

**Left to try.** Let the child first close one of the library's own.

**Test.** `known.fork-at-descriptor-limit-false-deadlock`, which is expected to fail.
