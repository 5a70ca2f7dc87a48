# A Fortran rank hung if a call failed in the list of a WRITE to standard error

**Found by** an independent tester (a model), part: clients.

**How it showed** In `write (error_unit, *) global_sum(u)`, the function's `lf_allreduce` had no `stat`. When a peer died, the
survivor printed nothing and did not stop.

**Cause** The message went to `error_unit`, whose lock the program's own `WRITE` held.

**Fix** It goes straight to descriptor 2, as libgfortran's own errors do.

**Cost** A program that has opened unit 0 on a file finds the message on standard error, and not in that file.

**Test** `fortran.stops_within_write`.
