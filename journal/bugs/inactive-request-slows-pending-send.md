# A wait for an inactive request made the MPI library forget a pending one

**Found by** an independent tester (a model), part: clients.

**How it showed.** 64 MiB sent with `MPI_Isend` took 2.8 s during a carried call, in place of 0.06
s.

**Cause.** Pending requests and windows were one count, which fell for every request that was
completed or freed, begun or not.

**Fix.** The library keeps the handles of the requests that it saw begin, and counts windows apart.
Shared windows are now counted too, since their release was.

**Cost.** Each of MPI's own requests costs an insertion into a hash set and a removal, under a
mutex. Not measured. A rank with only a shared window now polls in carried calls.

**Test.** `Progress.AWaitForAnInactiveRequestLeavesThePendingOneCounted`.
