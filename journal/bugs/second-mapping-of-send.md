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
