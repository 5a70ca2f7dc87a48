# Open MPI 5's `MPI_Comm_create_from_group` fails under `landfall run`

**Open.**

**Found by** an independent tester (a model).

**How it shows.** The call ends the job with an error, even with one launcher and no session. It works under `mpirun`.

**Cause.** The launcher's PMIx server has no `group` callback.

**Tried and failed.** A callback that derives the context's number from the members and the name, so that launchers need not talk.
Open MPI 5's client could not read the answer of the PMIx 4.2 that the launcher is built with (`PMIX_ERR_BAD_PARAM` in `pmix_client_group.c`), and the call failed as before.

**Test.** CI lacks Open MPI 5, so the expected failure `known.create-from-group-fails-under-landfall-run` makes its call to PMIx.
