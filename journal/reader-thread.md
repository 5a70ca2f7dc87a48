# A rank reads its neighbours through a thread that it can leave behind

**The problem.** Since [lending](copy-or-lend.md), a rank read its neighbours' blocks with `process_vm_readv`. An independent tester (a model) had the owner withhold a page with
`userfaultfd`, and killed a third rank. The reader's error came after 9 to 11 s, when the page did. 0.4.1 copied through shared memory, and kept P4.

That call sleeps for a missing page, and for the lock of the owner's address space. Only a fatal signal ends the first wait, and nothing ends the second.
So the thread that must return the error cannot be the one that calls.

**The decision.** A thread of the reader makes the calls, while the reader sleeps. It is bound to the reader's present core, and takes up to 1 MiB from any number of neighbours at once.
At a halt the reader goes on without it.

## Nothing may land afterwards

The thread still copies once, straight into the program's buffer. But the first and last 64 bytes of each stretch go to pages of the library, which hold a random pattern.
The kernel copies in order, and stops at the first byte that it cannot write. At a halt the reader makes those pages read-only, so no further stretch can begin.
It waits only if some stretch has its first bytes and lacks its last. Linux pins all of a stretch before it copies any, so that is never a wait for the neighbour.
A kernel that did otherwise would make the error late again, and no byte.

## Options

| Option | Why not |
|---|---|
| Copy through shared memory, as 0.4.1 did | It takes 1.4 to 2.5 times as long on one node, and memory without bound. |
| Let the owner's thread copy | It takes two to three times as long. |
| Lend only memory that cannot be withheld | A pager may register after the step has begun, and any thread may lock the address space. |
| Read directly for a while after the owner has touched its pages | That passes the tester's script, and leaves the hole. |
| A thread on any core | In a bare loop, 15 reads of 64 KiB took 276 µs directly, 296 to 303 through a thread on the same core, and 363 to 382 through a free one. |

## What it costs

The variants took turns step by step in one run, on 16 cores of a busy machine. Each figure is the median ratio to direct reads, on `malloc`.

| Job | Direct, ms | **As built** | Lent to carriers too | That, and the reader yields before it sleeps | That, with 4 MiB at once |
|---|--:|--:|--:|--:|--:|
| 1×16, 8 KiB | 0.23 | 1.08 | | 1.08 | 1.08 |
| 1×16, 256 KiB | 2.2 | 1.02 | | 1.03 | 1.01 |
| 1×64, 16 KiB | 5.9 | 1.03 | | 1.01 | 0.98 |
| 4×4, 8 KiB | 0.41 | 0.85 | 1.26 | 1.22 | 1.19 |
| 4×4, 32 KiB | 0.52 | 0.92 | 1.24 | 1.27 | 1.27 |
| 4×4, 256 KiB | 4.1 | 1.02 | | 1.00 | 1.01 |
| 4×8, 8 KiB | 0.75 | 1.07 | | 1.04 | 1.09 |

A hand-over costs about 5 µs. A carrier reads one neighbour's blocks at a time, so it now gets them in a copy. Here that also beat direct reads, though an
[earlier series](copy-or-lend.md#what-each-way-gains) at 4×8 on 32 cores had it 4% and 22% slower. Those two cells of the column "as built" were timed with the yields.

**Test.** `system.HeldNeighbour` withholds the page until the reader has its error, and then checks that nothing lands.
