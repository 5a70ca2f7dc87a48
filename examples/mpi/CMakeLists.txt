add_executable(example_mpi_transpose transpose.c)
target_link_libraries(example_mpi_transpose PRIVATE MPI::MPI_C)

add_executable(example_mpi_join join.cpp)
target_compile_definitions(example_mpi_join PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(example_mpi_join PRIVATE Landfall::landfall MPI::MPI_C)
