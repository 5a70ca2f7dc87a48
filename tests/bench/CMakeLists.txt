find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(bench-workload-test workload_test.cpp)
target_link_libraries(bench-workload-test PRIVATE landfall_bench_loop GTest::gmock_main)
gtest_discover_tests(bench-workload-test TEST_PREFIX bench. DISCOVERY_MODE PRE_TEST
                     PROPERTIES TIMEOUT 60)

foreach(case operations teams memory late counters cpu_time overlap matrix fences tree_messages leaving_early
             one_sided_latency padded_numbers one_node mpi_on_emulated_nodes)
  add_test(NAME bench.${case}
           COMMAND ${in_own_tmpdir} ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/programs_test.py
                   ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${MPIEXEC_EXECUTABLE} Programs.test_${case})
  set_tests_properties(bench.${case} PROPERTIES TIMEOUT 180 PROCESSORS 2)
endforeach()

# Lets Open MPI start as root, and with more ranks than cores.
set(open_mpi OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
             OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none
             OMPI_MCA_btl=self,vader)
set_tests_properties(bench.matrix bench.teams PROPERTIES LABELS no-sanitizer ENVIRONMENT "${open_mpi}")
set_tests_properties(bench.one_node bench.mpi_on_emulated_nodes PROPERTIES LABELS no-sanitizer
                     SKIP_REGULAR_EXPRESSION "skipped=1")
