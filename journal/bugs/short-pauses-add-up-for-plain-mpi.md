# Short pauses of a plain MPI rank added up

**Found by** an independent tester (a model).

**How it showed.** Pauses of 1.5 s with 60 ms between them ended the job.

**Cause.** The launcher only sampled the rank's state.

**Fix.** The count begins again if the rank has run since the last look.

**Cost.** None.

**Test.** `test_short_pauses_do_not_add_up` of `launched.Endings`.
