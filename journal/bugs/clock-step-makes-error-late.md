# A step of the wall clock makes later errors late

**Found by** an independent tester (a model).

**How it showed.** The wall clock was set forward by 1 s while a heartbeat lay in a socket. On a lossy path, a later fault was reported after 7 to 9 s.

**Cause.** The kernel stamps arrivals by the wall clock, so that one was dated 1 s early. All later ones then seemed queued, and the verdict was paced as for an overflowing port.

**Fix.** `ArrivalClock` dates a stamp both by the present wall clock and by that of the last read that emptied the socket, and takes the later time unless that is in the future.
A bound by the time of that read alone was not enough: the error took 4.9 s, against 3.3 s now and without a step.

**Cost.** None. A read looks at the clocks once, and no longer for each train.

**Test.** `unit.ArrivalClock`. The step in the tester's job was made by a preloaded library, and a real one was not tried.
