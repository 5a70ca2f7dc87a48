add_subdirectory(c)
add_subdirectory(fortran)
add_subdirectory(mpi)
add_subdirectory(shmem)
