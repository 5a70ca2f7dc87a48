find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(rapidcheck REQUIRED)

add_executable(launch_unit_tests tls_connection_test.cpp rendezvous_test.cpp settings_test.cpp
                                 run_id_test.cpp)
target_link_libraries(launch_unit_tests PRIVATE landfall_launcher GTest::gmock_main rapidcheck)
gtest_discover_tests(launch_unit_tests TEST_PREFIX launch. DISCOVERY_MODE PRE_TEST
                     PROPERTIES TIMEOUT 60)

add_executable(rendezvous_seeded ../fuzz/rendezvous_fuzzer.cpp ../fuzz/rendezvous_seeded.cpp)
target_link_libraries(rendezvous_seeded PRIVATE landfall_launcher)
add_test(NAME launch.rendezvous_seeded COMMAND rendezvous_seeded)
set_tests_properties(launch.rendezvous_seeded PROPERTIES TIMEOUT 300)

if(LANDFALL_FUZZ)
  add_executable(rendezvous_fuzzer ../fuzz/rendezvous_fuzzer.cpp)
  target_link_libraries(rendezvous_fuzzer PRIVATE landfall_launcher)
  target_link_options(rendezvous_fuzzer PRIVATE -fsanitize=fuzzer)
  if(NOT TARGET fuzzers)
    add_custom_target(fuzzers)
  endif()
  add_dependencies(fuzzers rendezvous_fuzzer)
  add_test(NAME fuzz.rendezvous COMMAND rendezvous_fuzzer -seed=1 -max_total_time=20
           -dict=${PROJECT_SOURCE_DIR}/tests/fuzz/rendezvous_words.dict)
  set_tests_properties(fuzz.rendezvous PROPERTIES LABELS fuzz TIMEOUT 120)
endif()

add_executable(gather_rank gather_rank.cpp)
target_link_libraries(gather_rank PRIVATE landfall_bootstrap)

pkg_check_modules(PMIX REQUIRED pmix)
add_executable(pmix_stranger pmix_stranger.cpp)
target_include_directories(pmix_stranger SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})
target_link_libraries(pmix_stranger PRIVATE landfall_bootstrap)

add_executable(stepping_rank stepping_rank.cpp)
target_link_libraries(stepping_rank PRIVATE landfall fmt::fmt)

add_library(watched_disk MODULE watched_disk.cpp)
add_library(no_heap_after_fork MODULE no_heap_after_fork.cpp)
add_library(stops_at_the_engine MODULE stops_at_the_engine.cpp)
add_library(timed_alarms MODULE timed_alarms.cpp)
target_link_libraries(timed_alarms PRIVATE landfall_transport)

# Each class of a Python file is one test, so that they run side by side.
function(add_launch_tests file)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "CLASSES;LABELS")
  foreach(class IN LISTS ARG_CLASSES)
    add_test(NAME launch.${file}.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${file}.py ${class})
    set_tests_properties(launch.${file}.${class} PROPERTIES
      ENVIRONMENT "PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};MPIRUN=${MPIEXEC_EXECUTABLE}"
      LABELS "${ARG_LABELS}" SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endfunction()

add_launch_tests(one_machine CLASSES BadInput Commands Ranks Failures Signals Cleanup)
add_launch_tests(rendezvous CLASSES Meeting Suspensions Outsiders Losses Endings)
add_launch_tests(hosts CLASSES Lists Starts Streams Signals Losses Silences)
add_launch_tests(hosts CLASSES Pauses Ssh LABELS no-sanitizer)
add_launch_tests(rendezvous CLASSES Names LABELS no-sanitizer)
add_launch_tests(mpi_names CLASSES Names LABELS no-sanitizer)
add_launch_tests(other_users CLASSES SharedPlaces HiddenPrograms LABELS no-sanitizer)
add_launch_tests(whole_jobs CLASSES Starts Refusals EarlyReturn Faults)
add_launch_tests(silence CLASSES Suspension DeadEngine)
add_launch_tests(silence CLASSES StuckLane Containers Startup EngineStart EngineEnd LABELS no-sanitizer)
add_launch_tests(whole_jobs CLASSES Wrappers Limits LABELS no-sanitizer)
if(TARGET example-checkpoint-restart)
  add_launch_tests(whole_jobs CLASSES Example LABELS no-sanitizer)
endif()
add_launch_tests(other_launchers CLASSES Mpich Strangers Slurm LABELS no-sanitizer)
add_launch_tests(until_done CLASSES Requeues LABELS no-sanitizer)
# The others mostly wait, and use less than a core even under the thread sanitizer.
set_property(TEST launch.rendezvous.Meeting launch.silence.Suspension launch.silence.DeadEngine
             launch.silence.StuckLane launch.silence.Containers launch.silence.Startup
             launch.whole_jobs.Wrappers launch.whole_jobs.Limits launch.other_launchers.Mpich
             launch.other_launchers.Slurm PROPERTY PROCESSORS 2)

find_package(MPI COMPONENTS C)
if(MPI_C_FOUND)
  add_executable(mpi_and_job mpi_and_job.cpp)
  target_compile_definitions(mpi_and_job PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(mpi_and_job PRIVATE landfall MPI::MPI_C)
  add_launch_tests(other_launchers CLASSES OpenMpi LABELS no-sanitizer)
endif()

if(NOT LANDFALL_SANITIZE)
  add_executable(own_asan_options own_asan_options.c)
  target_compile_options(own_asan_options PRIVATE -fsanitize=address)
  target_link_options(own_asan_options PRIVATE -fsanitize=address)
  add_test(NAME launch.own_asan_options COMMAND landfall_cli run -- $<TARGET_FILE:own_asan_options>)
  set_tests_properties(launch.own_asan_options PROPERTIES TIMEOUT 60 LABELS no-sanitizer)
endif()
