find_package(CLI11 REQUIRED)

add_library(landfall_bench_options STATIC options.cpp)
target_link_libraries(landfall_bench_options PUBLIC landfall_base landfall_settings CLI11::CLI11)

# The workload and the loop know no communication library, so that the MPI twin shares them.
add_library(landfall_bench_loop STATIC stamp.cpp step_loop.cpp workload.cpp)
target_link_libraries(landfall_bench_loop PUBLIC landfall_bench_options nlohmann_json::nlohmann_json)
set_source_files_properties(stamp.cpp PROPERTIES COMPILE_OPTIONS -O3)

add_library(landfall_bench_job STATIC collective.cpp job_subject.cpp traffic.cpp)
target_link_libraries(landfall_bench_job PUBLIC landfall landfall_bench_loop)

add_executable(landfall-bench main.cpp)
target_link_libraries(landfall-bench PRIVATE landfall_bench_job)
