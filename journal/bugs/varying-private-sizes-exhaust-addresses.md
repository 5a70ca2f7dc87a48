# Buffers of varying sizes used up a rank's addresses

**Found by** an independent tester (a model), part: collectives.

**How it showed.** Under `ulimit -v` of 700 MiB, a job with at most 144 MiB in use got `out_of_memory` in step 16.

**Cause.** Each new pair of first and last cell was mapped as a run of its own, and none is ever unmapped.

**Fix.** Runs of several cells lie at one base address plus their offset, so each cell is mapped there once, and
at most once more on its own. The base is drawn from a part of the address space that Linux leaves empty. Where
something lies in the way, the run is mapped apart, as before.

**Thought through, and dropped.** Unmapping: lanes and neighbours hold addresses without a lock and do not know
when a block is freed, so a slip would write to foreign memory. Mapping from offset 0 with room to spare still
maps about five times what is used.

**Cost.** A few pages of page tables for each area with a large block. The thread sanitizer ignores the base, and
so does a kernel with under 47 bits of addresses; there the mappings grow as they did.

**Test.** `LazyMapping.MapsNoMoreForPartsOfEverySizeAndPlace` in `tests/fit/`, which mapped 29 GiB for 256 MiB.
