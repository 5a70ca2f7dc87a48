# Two jobs with one run id get one name in MPI

**Open.** No fix was tried. [An earlier fix](forwarded-rendezvous-port-hangs-open-mpi.md) caused it.

**Found by** an independent tester (a model).

**How it shows.** Two Open MPI jobs start together on a machine, with one run id and different rendezvous. If a wrapper has moved Open MPI's shared memory out of Landfall's folder,
they map each other's segments. They crashed or hung, and once an `MPI_Allreduce` had the other job's value. With default settings no harm showed.

**Cause.** The name is a hash of only the run id and the restarts (`launcher/pmi/service.cpp`). Node 0 could draw it instead.

**Test.** The expected failure `known.two-jobs-get-one-mpi-name` compares the names.
