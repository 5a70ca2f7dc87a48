# A test now and then missed that a script was paused

**Found by** repeats of the tests under load.

**How it showed.** `test_finish_their_work_if_the_cut_ends_without_a_restart` waited in vain for its shell to show as stopped. A child of the shell that had not called `exec` was left.

**Cause.** dash starts commands with `vfork`. If the child is stopped before `exec`, the shell waits in state D. So it did in 4 of 60 stops of a plain loop.

**Fix.** The harness's `is_stopped` also accepts a shell that waits for such a child. One that runs or sleeps still fails the test.
The tests that kill a whole job use it too. They also look again once all is stopped, since a script may have started a command meanwhile. Neither race was seen there.

**Cost.** None.

**Test.** The test itself.
