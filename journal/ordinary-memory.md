# Lanes take ordinary memory where it lies

This work is `c242124`. It waited while wrong answers were open: `4994ff0` took it out, and `1d27bee` brought it back.
[A later entry](copy-or-lend.md) extends it to blocks within a node, to strides, and to memory that lanes cannot reach.

## The problem

Under lanes, 0.4.1 copied a send buffer from `malloc` whole before the step, and the receive buffer whole after it. At 64×16 with 8 KiB
blocks a step took about 990 ms, against 510 on private memory, and the copies doubled the program's memory. A bare sketch had shown that
lanes which call `process_vm_readv` and `process_vm_writev` beat whole copies by 11 to 30%, and that a pool which the ranks fill loses to both.

## The design

- A block in ordinary memory has a **reader**. The transport calls it once for each train, into room that every pass uses again, and once more
  for each resend. Nothing is kept between passes, so the library's memory does not grow with the blocks.
- What arrives in one `recvmmsg` is written from the socket's own buffers, in one call for each rank.
- Each member decides alone, for each side. Nothing on the wire shows it.
- Blocks for the node's other ranks were still copied once, by their source. They are now [lent too](copy-or-lend.md).

| Trap | What holds it |
|---|---|
| A pid passes to another process while a lane is paused before its call | The first part of each call is the rank's **gate**, a page at a random address that no child inherits. The call takes one address space, and stops at its first part that is not mapped. A read also checks the gate's word. A write needs the heir of the pid to have drawn the same page, one in 3 billion. |
| Yama, seccomp, PID and user namespaces | The call fails at the gate, and lanes go on through the rank's `/proc/self/mem`. The library grants no right to anybody, so MPI's own grant stands. |
| A killed lane finishes the copy that it is in | The rank waits for the engine's end while a lane has counted itself as writing. |
| A slow page makes a lane look dead | The rank touches each page first. That proved not to be enough, so a lane that sleeps in a copy also [counts as a slow reader](bugs/locked-address-space-ends-job.md). |
| A page is unmapped during the step | Nothing is sent or counted for it, and the job ends with that rank's error. |
| Before Linux 5.10, a fork could hand a pinned page to the child | The test for plain memory needs 5.14. |

Ways to pin the pid itself were considered, and not built. A pidfd does not keep the number. A process group of that number does, but the rank would
have to lead one, which changes who gets its signals. A helper that shares the rank's memory outlives it, and doubles its size in a scheduler's accounts.
None of them covers a rank that calls `exec`.

## What was tried

`landfall bench alltoall --memory malloc`, on a 32-core AMD EPYC virtual machine that ran nothing else. Each cell is the p50 in ms, as the median and
range of three runs in turn. Compare only within a table.

The first version, `42308e3`, copied what arrived into a room, so as to collect more blocks for each call. Its variables choose these variants:

| Variant | 64×16, 8 KiB | 16×16, 64 KiB | 16×16, 8 KiB |
|---|--:|--:|--:|
| Whole copies | 959 (897–982) | 483 (472–493) | 66 (64–68) |
| Only the send side in place | 820 (797–841) | 387 (384–397) | 57 (54–58) |
| Both, with a room of 512 KiB | 804 (739–842) | 297 (291–300) | 46 (45–47) |
| That, collecting until the socket is empty | 833 (829–841) | 303 (282–323) | 49 (46–50) |
| That, with a room of 2 MiB | 895 (845–910) | 358 (341–362) | 54 (53–55) |
| A room of 128 KiB | 742 (712–791) | 287 (285–289) | 46 (46–48) |
| 512 KiB, without the gate | 739 (728–774) | 288 (287–309) | 44 (44–46) |
| 512 KiB, without touching the pages | 790 (752–805) | 285 (267–287) | 46 (44–46) |
| 512 KiB, through `/proc/self/mem` | 875 (857–912) | 385 (376–387) | 57 (56–59) |
| Private memory | 505 (498–509) | | |

The guess was that fewer calls would win. The smaller room won instead, probably because 128 lanes on 32 cores always find theirs cold.
So the room went:

| Variant | 64×16, 8 KiB | 16×16, 64 KiB | 16×16, 8 KiB | The same, MTU 1,500 |
|---|--:|--:|--:|--:|
| Whole copies | 977 (973–1,043) | | | |
| **No room** | 762 (737–790) | 307 (302–313) | 47 (46–48) | 54 (52–54) |
| That, sending one train in a pass | 724 (707–731) | 297 (293–303) | 47 (46–49) | 56 (54–57) |
| That, with two trains out and two in | 709 (704–728) | 292 (282–301) | 47 (46–49) | 56 (54–57) |
| No room, on huge pages | 699 (697–725) | 278 (273–283) | 47 (47–48) | 58 (57–62) |
| Private memory | 512 (511–529) | | | |

The room of 128 KiB and no room were not timed side by side, and are about level. No room is the simpler. Shorter passes gain 5 to 7% at 1,024 ranks,
but change every step on every kind of memory, and were not timed there, so they are not in.

- `MADV_POPULATE_WRITE` over pages that are there already took about 3% of all processor time at 64×16, or 200 ns a page. A locked `or` of zero, with a prefetch 16 pages ahead, replaced it.
- Mapped files were at first told apart by `/proc/self/pagemap`, and copied. A tester found that a rank with no free descriptor then failed its step. Since a lane may now wait for a disk, that test went.
- `std::ranges::copy` between spans of bytes was a loop of single bytes under GCC 12, and took 13% of all processor time in the very first run.
- In that run, whole copies won at 16×16 with blocks of 512 bytes (9.3 against 10.8 ms), lost at 2 KiB (21.9 against 20.3), and were level at 4×8 with 8 KiB, where 192 KiB cross the network.
  The thresholds come from there.
- With lent pages, seed 1 of the simulator's `overhead` suite sends 10.0% more datagrams than its blocks need, where the limit is under 10%. It is
  [just under that](review-of-three-judges.md#deposits) with whole copies. That suite keeps its workload, and the new path has the suite `lent_pages`.

## Beside 0.4.1

Each node is a network namespace. The cells are as above, and every run checked every byte.

| Case | 0.4.1 | In place | Best MPI |
|---|--:|--:|--:|
| 64×16, 8 KiB | 942 (940–974) | 722 (678–743) | 1,071 (1,070–1,107) |
| 16×16, 64 KiB | 475 (467–480) | 295 (295–303) | 260 (251–261) |
| The same as 16 teams | 44.1 (42.5–44.2) | 34.5 (34.4–34.6) | |
| 16×16, 8 KiB, preloaded | 76.2 (73.5–79.7) | 53.6 (50.4–53.6) | |
| 4×8, 64 KiB, `--driver lanes` | 8.01 (7.74–8.73) | 4.98 (4.90–5.77) | |
| 4×8, 8 KiB, where ranks drive | 0.743 (0.733–0.752) | 0.726 (0.700–0.746) | |
| Private memory, 64×16 | 510 (497–521) | 496 (478–515) | |
| Private memory, 4×8 | 0.543 (0.528–0.544) | 0.551 (0.540–0.567) | |

An earlier series was disturbed: the host took up to a tenth of the cores' time, and 4×8 varied ninefold. It gave 1,296 (1,242–1,300) against 887 (824–1,031) at 64×16.
Only it had 2×16 with 512 KiB on cores of their own, which gained little: 102 against 93, where MPI took 31.

An independent tester (a model) recorded 681 jobs under faults, with 1.77 million calls, and found no wrong byte. Its finds were the locked address space,
the debugger and the free descriptor, which are mended, and one that is not: through `/proc/self/mem`, a page that a `userfaultfd` pager takes away during
the step ends the job. Its programs on `memfd_secret` died of SIGBUS, as on 0.4.1. So does one without Landfall that fills 64 MiB of it, while all-to-alls on 4 MiB succeed. Yama was not tried.

## What was left

Private memory is the roofline here, and ordinary memory takes 1.5 times as long at 1,024 ranks. In a profile on a busy machine, `process_vm_writev` had a third of the lanes' time
and `process_vm_readv` a fifth. Huge pages gain only 8%, so finding the pages is the smaller part. The kernel's copy cannot use streaming stores, which gained
the sketch 23% on shared memory. The gate costs about 8% at 8 KiB, where most calls write a single block.

Not in place then: blocks within a node, strides, `MPI_IN_PLACE`, shared blocks, and a bounded way for memory that lanes cannot reach.
See [copy-or-lend](copy-or-lend.md) for what followed.
