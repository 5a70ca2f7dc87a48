# A busy Fortran unit blocked a PE's last flush

**Open in part,** for the busy unit's own output.

**Found by** an independent tester (a model).

**How it showed.** A PE computed within `print *, energy()` as the job ended. It stayed for 10 s, and its other units could stay unflushed. 0.5.0 ended in time, but flushed no unit.

**Cause.** The flush took the units in turn, and waited at the busy one. It was tried twice, for 5 s each.

**Fix.** Units that are in no statement go first, with those that the ending thread itself holds. A busy one is awaited only if it holds earlier output, and only once.

**What is left.** That earlier output is lost if the statement lasts for 5 s more. To flush it without the unit's lock could write wrong bytes, since its thread may go on at any time.

**Cost.** Such a PE stays for those 5 s.

**Test.** `shmem.output_is_kept_when_printing`, and the expected failure `known.busy-fortran-unit-blocks-last-flush`.
