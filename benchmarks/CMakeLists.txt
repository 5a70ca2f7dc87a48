add_executable(failures-at-scale failures/exchanges.cpp failures/main.cpp)
target_link_libraries(failures-at-scale PRIVATE landfall_bench_job)
add_executable(one-sided-latency one_sided_latency.cpp)
target_link_libraries(one-sided-latency PRIVATE landfall_bench_job)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)
add_executable(mpi-bench mpi_bench.cpp)
target_link_libraries(mpi-bench PRIVATE landfall_bench_loop MPI::MPI_CXX)

add_executable(ocean-halo ocean_halo.cpp)
target_link_libraries(ocean-halo PRIVATE landfall fmt::fmt MPI::MPI_CXX)

add_executable(live-objects live_objects.cpp)
target_link_libraries(live-objects PRIVATE landfall fmt::fmt)

find_package(CLI11 REQUIRED)
add_executable(restart-bench restart_bench.cpp)
target_link_libraries(restart-bench PRIVATE landfall landfall_settings CLI11::CLI11)
add_executable(drain-bench drain_bench.cpp)
target_link_libraries(drain-bench PRIVATE landfall landfall_settings CLI11::CLI11)
add_executable(one-node-bench one_node.cpp)
target_link_libraries(one-node-bench PRIVATE landfall landfall_settings CLI11::CLI11)
