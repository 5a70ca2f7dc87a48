find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_restart_tests(helpers Filters Archivers Suspended)
add_restart_tests(deputies Variables Receipts Causes)

add_executable(series_rank series_rank.c)
target_link_libraries(series_rank PRIVATE landfall)
foreach(class CutRanks WokenRanks Inputs OneMachine)
  add_restart_tests(attempts ${class})
  set_property(TEST restart.attempts.${class} APPEND PROPERTY ENVIRONMENT
               PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart)
endforeach()
