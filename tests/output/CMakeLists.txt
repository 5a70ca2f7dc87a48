find_package(Python3 REQUIRED COMPONENTS Interpreter)

target_sources(restart_unit_tests PRIVATE fate_test.cpp)

add_restart_tests(helpers Filters Archivers Suspended)
add_restart_tests(deputies Variables Receipts Causes)

add_executable(output_rank output_rank.cpp)
target_link_libraries(output_rank PRIVATE landfall fmt::fmt)
add_restart_tests(registered Restarts Renames CutRenames OwnRenames Losses Refusals Folders PowerCuts
                  Replacements Strangers Undoing Copies Mounts OtherUsers)
add_executable(filing_rank filing_rank.cpp)
target_link_libraries(filing_rank PRIVATE landfall landfall_base fmt::fmt)
add_restart_tests(filing Filing PowerCuts)
set_property(TEST restart.filing.Filing restart.filing.PowerCuts APPEND PROPERTY ENVIRONMENT
             PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart)
set_tests_properties(restart.filing.PowerCuts PROPERTIES LABELS no-sanitizer)
add_restart_tests(new_launchers AllNew)
set_tests_properties(restart.new_launchers.AllNew PROPERTIES LABELS no-sanitizer)

add_executable(campaign_rank campaign_rank.c)
target_compile_definitions(campaign_rank PRIVATE _GNU_SOURCE)
target_link_libraries(campaign_rank PRIVATE landfall)
add_restart_tests(campaign Campaign)
if(LANDFALL_FORTRAN)
  target_sources(campaign_rank PRIVATE campaign_unit.f90)
  target_compile_definitions(campaign_rank PRIVATE HAS_UNIT)
  target_link_libraries(campaign_rank PRIVATE landfall_fortran)
  set_target_properties(campaign_rank PROPERTIES LINKER_LANGUAGE C)
  set_property(TEST restart.campaign.Campaign APPEND PROPERTY ENVIRONMENT HAS_UNIT=1)
endif()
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

add_library(unsyncable_output MODULE unsyncable_output.c)
target_compile_definitions(unsyncable_output PRIVATE _GNU_SOURCE)
set_target_properties(unsyncable_output PROPERTIES C_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_restart_tests(hosts_results Syncs)
set_tests_properties(restart.hosts_results.Syncs PROPERTIES LABELS no-sanitizer)

pkg_check_modules(LATE_MPICH IMPORTED_TARGET mpich)
if(LATE_MPICH_FOUND AND TARGET landfall_mpi)
  add_executable(late_finalize late_finalize.c)
  target_compile_definitions(late_finalize PRIVATE _GNU_SOURCE)
  target_link_libraries(late_finalize PRIVATE PkgConfig::LATE_MPICH)
  set_target_properties(late_finalize PROPERTIES C_VISIBILITY_PRESET default)
  add_executable(joining_model joining_model.c)
  target_compile_definitions(joining_model PRIVATE _GNU_SOURCE)
  target_link_libraries(joining_model PRIVATE landfall PkgConfig::LATE_MPICH)
  add_executable(member_model member_model.c)
  target_link_libraries(member_model PRIVATE landfall PkgConfig::LATE_MPICH)
  add_executable(suspended_model suspended_model.c)
  target_link_libraries(suspended_model PRIVATE landfall PkgConfig::LATE_MPICH)
  add_executable(sharing_model sharing_model.c)
  target_link_libraries(sharing_model PRIVATE landfall PkgConfig::LATE_MPICH)
  add_restart_tests(mpi_endings LateFinalize AfterAJob OwnJobs LostHosts UnreadablePrograms)
  add_restart_tests(mpi_members Members Suspensions SharedFiles)
  add_executable(served_model served_model.c)
  target_link_libraries(served_model PRIVATE landfall PkgConfig::LATE_MPICH)
  foreach(class Faults LostMachines)
    add_restart_tests(servers ${class})
    set_tests_properties(restart.servers.${class} PROPERTIES LABELS no-sanitizer PROCESSORS 2)
    set_property(TEST restart.servers.${class} APPEND PROPERTY ENVIRONMENT
                 PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart)
  endforeach()
  set_tests_properties(restart.mpi_endings.LateFinalize restart.mpi_endings.LostHosts
                       restart.mpi_endings.AfterAJob restart.mpi_endings.OwnJobs
                       restart.mpi_endings.UnreadablePrograms
                       restart.mpi_members.Members restart.mpi_members.Suspensions restart.mpi_members.SharedFiles
                       PROPERTIES LABELS no-sanitizer PROCESSORS 2)
  set_property(TEST restart.mpi_endings.LateFinalize restart.mpi_endings.OwnJobs APPEND PROPERTY ENVIRONMENT
               MPI_PRELOAD=$<TARGET_FILE:landfall_mpi>)
  set_property(TEST restart.mpi_members.Members restart.mpi_members.Suspensions restart.mpi_members.SharedFiles APPEND PROPERTY ENVIRONMENT
               PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart)
endif()
# As in tests/restart: another run's sync would save what the power cut is to lose.
set_tests_properties(restart.registered.PowerCuts PROPERTIES RUN_SERIAL ON)
