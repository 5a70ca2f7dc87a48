# The message of a failed Fortran call stood before the rank's earlier lines

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** With standard error in a file, the message came first, and then 50 lines that had been written before the call.

**Cause** [It goes straight to descriptor 2](fortran-failure-within-write-to-stderr-hangs.md), and libgfortran buffers unit 0 on a file.

**Fix** Another thread flushes that unit first. The failing one cannot, since it may hold the unit's lock.

**Cost** A call that fails in the list of a `write` to unit 0 stops a second later, and its message still comes first.

**Test** `fortran.message_follows_output`.
