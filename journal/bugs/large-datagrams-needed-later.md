# The checker took a timely error for a late one where only large datagrams were lost

**Found by** a campaign (`drop_large_link --driver ranks --seed 305112`).

**How it showed**. Errors 5.03 to 5.18 s after the fault.

**Cause**. The checker assumed that the workload needs every link all the time. In the history of the run that took
5.18 s, calls of the whole job succeeded until 1.62 s after the fault. The gather that first needed a large datagram
on that link began at 1.65 s, and failed 3.53 s later.

**Fix**. For this kind of fault the 5 s count from the first call that is stopped, as the guarantees say.

**Cost**. None to the product. For this fault the checker accepts an error that is later by the time until a call needs the
link.

**Test**. `faults.checker` (`test_the_loss_of_large_datagrams_has_five_seconds_from_the_call_that_it_stops`).
