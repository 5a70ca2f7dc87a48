find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_restart_tests(helpers Filters Archivers Suspended)
add_restart_tests(deputies Variables Receipts Causes)

add_executable(campaign_rank campaign_rank.c)
target_compile_definitions(campaign_rank PRIVATE _GNU_SOURCE)
target_link_libraries(campaign_rank PRIVATE landfall)
add_restart_tests(campaign Campaign)
set_tests_properties(restart.campaign.Campaign PROPERTIES LABELS no-sanitizer TIMEOUT 900)

add_executable(series_rank series_rank.c)
target_link_libraries(series_rank PRIVATE landfall)
add_library(hidden_pause MODULE hidden_pause.c)
target_compile_definitions(hidden_pause PRIVATE _GNU_SOURCE)
set_target_properties(hidden_pause PROPERTIES C_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(test attempts.CutRanks attempts.WokenRanks attempts.Inputs attempts.OneMachine
             leavers.CutLeavers leavers.LongCuts leavers.Sleepers leavers.Orphans)
  string(REPLACE . ";" file_and_class ${test})
  add_restart_tests(${file_and_class})
  set_property(TEST restart.${test} APPEND PROPERTY ENVIRONMENT
               PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart)
endforeach()
set_tests_properties(restart.leavers.Sleepers PROPERTIES LABELS no-sanitizer)
