# OpenSHMEM products and scans depended on one PE's rounding mode

**Found by** reading, after the same fault in `allreduce`.

**How it showed** The new test got other bits from the same values once PEs set their rounding modes.

**Cause** A slice was combined in the mode of whichever thread owned it.

**Fix** Slices are combined in the default mode.

**Cost** None.

**Test** `shmem.reductions_ignore_the_rounding_mode`.
