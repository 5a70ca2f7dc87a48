# `landfall status`, and naming what slows a job.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(status_unit_tests causes_test.cpp processor_test.cpp survey_test.cpp)
target_link_libraries(status_unit_tests PRIVATE landfall_status GTest::gmock_main)
gtest_discover_tests(status_unit_tests TEST_PREFIX status. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS unit TIMEOUT 120)

add_executable(watched_rank watched_rank.cpp)
target_link_libraries(watched_rank PRIVATE landfall)

set(environment PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/network)
function(add_status_tests file)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "CLASSES;LABELS")
  foreach(class IN LISTS ARG_CLASSES)
    add_test(NAME status.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${file}.py ${class})
    set_tests_properties(status.${class} PROPERTIES
      ENVIRONMENT "${environment}" LABELS "network;${ARG_LABELS}" SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endfunction()

add_status_tests(status CLASSES Running Stuck TwoCards)
add_status_tests(status CLASSES SlowCard LABELS no-sanitizer)
add_status_tests(other_user CLASSES OtherUser LABELS no-sanitizer)
set_property(TEST status.Running status.TwoCards PROPERTY PROCESSORS 2)
