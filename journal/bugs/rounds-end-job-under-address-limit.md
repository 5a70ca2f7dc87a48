# Under `ulimit -v`, a preloaded call in rounds can end the job instead of failing alone

**Open.** The error names the limit, and no result is wrong.

**Found by** the project itself, in [the fix of a wider case](../mpi-preload.md).

**How it shows.** A neighbour has 128 MiB of other packed data. The call then needs 161 MiB of addresses in its first round, where it had made sure of about 17.

**Cause.** A rank maps its neighbour's private memory in cells that grow with their offset, and for a moment all that lies below. It learns that offset only in a step, and then cannot fail alone.

**Considered.** Reaching the cell in hops would spare what lies below it, but the cell itself is up to a quarter of the offset. A fix needs mappings of single blocks, or a vote before the first round.

**Test.** The expected failure `known.rounds-end-job-under-address-limit`.
