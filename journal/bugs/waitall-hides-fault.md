# MPI_Waitall and MPI_Testall hid a failed request behind one of MPI's

**Found by** an independent tester (a model), part: mpi.

**How it showed.** A rank paused. Beside a receive from that rank, the failed all-to-all was never
reported.

**Cause.** Both calls reported only once the requests of both libraries had ended.

**Fix.** They return `MPI_ERR_IN_STATUS` as soon as a request of either library has failed, with
`MPI_ERR_PENDING` for those that have not ended.

**Cost.** After such an error, a program that goes on must complete the pending requests itself, as
the standard says.

**Test.** `Paused.WhileRequestsOfBothLibrariesAreAwaited`,
`Errors.AFailedRequestIsReportedBesideAMessageThatNeverComes` (both for all six calls on arrays) and
`Errors.AFailureOfMpisIsReportedBesideACallThatOthersHaveYetToMake`.
