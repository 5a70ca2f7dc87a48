# How the library fits the user's machine and tools.
find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(rapidcheck REQUIRED)

add_executable(fit_unit_tests arena_test.cpp backing_test.cpp cores_test.cpp cpu_quota_test.cpp
                              lazy_mapping_test.cpp)
target_link_libraries(fit_unit_tests PRIVATE landfall_cores landfall_runtime
                                             GTest::gmock_main rapidcheck)
gtest_discover_tests(fit_unit_tests TEST_PREFIX fit. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS unit TIMEOUT 120)

add_executable(fit_rank fit_rank.cpp)
target_link_libraries(fit_rank PRIVATE landfall fmt::fmt)

add_executable(recorded_rank recorded_rank.cpp)
target_link_libraries(recorded_rank PRIVATE landfall fmt::fmt)
add_library(stalled_disk MODULE stalled_disk.cpp)

add_library(slow_rank MODULE slow_rank.cpp)
target_include_directories(slow_rank PRIVATE ${PROJECT_SOURCE_DIR}/include)

set(environment PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} MPIRUN=${MPIEXEC_EXECUTABLE}
                CC=${CMAKE_C_COMPILER} CXX=${CMAKE_CXX_COMPILER}
                PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch)
function(add_fit_tests file)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "CLASSES;LABELS")
  foreach(class IN LISTS ARG_CLASSES)
    add_test(NAME fit.${file}.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${file}.py ${class})
    set_tests_properties(fit.${file}.${class} PROPERTIES
      ENVIRONMENT "${environment}"
      LABELS "${ARG_LABELS}" PROCESSORS 2 SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endfunction()

add_fit_tests(limits CLASSES AddressSpace ControlGroups Cpus RealControlGroup LABELS no-sanitizer)
add_fit_tests(tools CLASSES Debuggers Sanitizers LABELS no-sanitizer)
add_fit_tests(slow_rank CLASSES Summary)
add_fit_tests(slow_rank CLASSES Brinewave LABELS no-sanitizer)
add_fit_tests(timeline CLASSES Records)
add_fit_tests(timeline CLASSES StalledDisk LABELS no-sanitizer)
add_fit_tests(failure_lines CLASSES OwnLauncher)
if(MPIEXEC_EXECUTABLE)
  add_fit_tests(failure_lines CLASSES OpenMpi LABELS no-sanitizer)
endif()
