# A mixed `MPI_Testall` overlooked a failed request

**Open.** Only under Open MPI, if the failed request is its own. The expected failure is
`known.mixed-testall-overlooks-failed-request`.

**Found by** an independent tester (a model), part: the fixes to the MPI preload and OpenSHMEM.

**How it showed.** A request was truncated while a carried one was pending. `MPI_Testall` went on reporting that not all had ended.

**Cause.** It stopped at the first pending carried request, and only a test shows a failure. MPI's own requests are left to MPI's
`MPI_Testall`, and Open MPI's reports errors only once all have ended.

**Fix.** In a mixed array every carried request is tested.

**Tried and failed.** In thought only. Testing MPI's requests one by one would complete some while others are pending, which this
call must not do. `MPI_Request_get_status` leaves them alone, but was tried under Open MPI 4 and 5, and tells of no error.
Both also overlook the failure without the preload, in the same program. So this is Open MPI's own behaviour, and its interface
has no call that shows the error and leaves the request alone.

**Cost.** Each such call takes time for all its carried requests.

**Test.** `MixedWaitall.ReturnsForAFailureBehindAPendingRequest`, under both MPIs.
