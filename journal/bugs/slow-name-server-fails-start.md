# No job started while a look-up of the rendezvous's name took 5 s

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** The first name server was down, and the second answered. Guests failed with "no answer". 0.4.0 had it too.

**Cause.** Each call looked the name up anew, and was dropped after 5 s, or 3 s with restarts, together with its look-up.

**Fix.** The look-up belongs to the `Switchboard`, and goes on for the next call. Once there has been an answer, a call waits only
250 ms for a newer one, so a name server that fails later does not keep a guest from calling again.

**Cost.** While the name server is slow, a call may go to the address that the name had before.

**Test.** `launch.rendezvous.Names`, `test_are_found_however_slow_the_look_up`.
