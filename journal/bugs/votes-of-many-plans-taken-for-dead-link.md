# The votes of many started plans kept a small socket full, and a live link was taken for dead

**Found by** an independent tester (a model), part: the core through the C++ API.

**How it showed.** 16 nodes with `--socket-buffer 4k` started 1,000 tiny plans together, and the job ended with "has not answered full-size datagrams".

**Cause.** Votes need no credit or window, and the pacer does not count them. Every answer had all the lost ones sent again, into a socket with room for
a few. Probes and their answers were dropped with them.

**Fix.** A connection has a [window](capped-vote-resends-crawl-and-end-healthy-job.md) for votes that were already resent once. The first sending and the first resend are as free as before.

**Tried.** [Taking the overflow for an overload](incast-on-very-slow-port-taken-for-dead-link.md) ended the false alarm by itself, but the steps then
did not end in 100 s. With the fix, 400 plans take about as long together as one after another.

**Cost.** Where many votes to one peer are lost twice, only four are mended in the first round trip. Data that was lost after them waits its turn.

**Test.** `unit.Starvation.ThousandsOfVotesDoNotKeepATinySocketFull`.
