# Send and receive as two mappings of one file

**Found** by an independent tester (a model): the call succeeded with wrong blocks. Overlap was seen only by address. In 0.4.1 lanes copied both
buffers whole, which hid that, and the rank driver was already wrong.

**Fixed** in `38abdc5`. `/proc/self/pagemap` tells whether `receive` has only private pages, which no other address can show. Otherwise
`/proc/self/maps` gives the exact parts of files, and `send` is copied if they overlap. Reading the maps in every call would cost more than a small step.
That commit looked only at the two ends, and only if both buffers were ordinary. A second tester found both holes.

It also opened the page map in every call, so a rank with no free descriptor had to copy `send`, and failed. Since `ccbd74ad` both files stay open, and
from Linux 6.11 on, one `PROCMAP_QUERY` for each mapping of `send` gives the answer.

The same tester had a pager for user mode take a page during a step, which ended the job. The owner's thread now repeats a copy at which the kernel has failed.

**Test**. `OrdinaryMemory.TwoMappings*`, `AskingLinux.*` and `OrdinaryMemory.APageThatGoesDuringAStepIsFetchedByItsOwner`.

**Plans.** An independent tester (a model) then mapped the buffers of a live plan anew, as two views of one file, and got wrong blocks again. A plan now asks
at each step, and refuses. That is one `ioctl`, or before Linux 6.11 what a call costs. The test is `OrdinaryMemory.APlanRefusesBuffersThatHaveBecomeTwoMappings`.

**Before Linux 6.11** the flags of all pages from the first block to the last were read, and the maps if those were over 16 MiB or had an untouched page. A halo of 8 KiB in a field of 32 MiB so read all
maps in each step. Now only the blocks' pages are asked for, of `send` and else of `receive`. The maps are still read if both lie in shared mappings, or each spans over 128 MiB.
That halo now takes 27 µs, as on a newer kernel. The test is `AskingLinux.WorksWithoutQueriesOfTheMaps`.
