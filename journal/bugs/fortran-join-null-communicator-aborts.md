# `lf_join_mpi(MPI_COMM_NULL)` ended the MPI job although `stat` was given

**Found by** an independent tester (a model), part: bindings.

**How it showed** A rank that `MPI_Comm_split` had left out died in `MPI_Comm_test_inter`.

**Cause** The module serves any MPI, so it knows no handle, and MPI's handler for a null communicator is
fatal.

**Fix** It compares with the result of `MPI_Comm_get_parent`, which is the null handle. In a process of
`MPI_Comm_spawn` that is another handle, so a null one still goes to MPI's handler there.

**Cost** None.

**Test** `fortran.null_communicator`.
