find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(rapidcheck REQUIRED)

add_executable(restart_unit_tests keepers_test.cpp pointer_free_test.cpp saveable_test.cpp
                                  ${PROJECT_SOURCE_DIR}/src/checkpoint/keepers.cpp)
target_link_libraries(restart_unit_tests PRIVATE landfall_base GTest::gmock_main rapidcheck)
gtest_discover_tests(restart_unit_tests TEST_PREFIX restart. DISCOVERY_MODE PRE_TEST
                     PROPERTIES TIMEOUT 60)

foreach(call IN ITEMS "job.checkpoint(1,field)" "job.restore(fields)" "job.world().broadcast(fields,0)")
  string(REGEX REPLACE ".*\\.([a-z]+)\\(.*" "restart.pointer_in_struct.\\1" name ${call})
  add_test(NAME ${name}
           COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -DCALL=${call}
                   -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/pointer_in_struct.cpp)
  set_tests_properties(${name} PROPERTIES LABELS no-sanitizer TIMEOUT 120
                       PASS_REGULAR_EXPRESSION "It holds a pointer.*add: template <> inline constexpr bool landfall::kIsPlainData")
endforeach()

add_executable(hooked_rank hooked_rank.cpp)
target_link_libraries(hooked_rank PRIVATE landfall fmt::fmt Threads::Threads)
add_executable(typed_rank typed_rank.cpp)
target_link_libraries(typed_rank PRIVATE landfall fmt::fmt)
add_executable(hooked_c_rank hooked_c_rank.c)
target_link_libraries(hooked_c_rank PRIVATE landfall)
add_executable(saving_rank saving_rank.cpp)
target_link_libraries(saving_rank PRIVATE landfall fmt::fmt)
add_executable(c_restart ${PROJECT_SOURCE_DIR}/examples/c/restart.c)
target_link_libraries(c_restart PRIVATE landfall)
add_executable(c_in_shifts ${PROJECT_SOURCE_DIR}/examples/c/in_shifts.c)
target_link_libraries(c_in_shifts PRIVATE landfall)
set(languages C)
if(LANDFALL_FORTRAN)
  add_executable(fortran_restart ${PROJECT_SOURCE_DIR}/examples/fortran/restart.f90)
  add_executable(fortran_in_shifts ${PROJECT_SOURCE_DIR}/examples/fortran/in_shifts.f90)
  add_executable(buffering_rank buffering_rank.f90)
  add_executable(hidden_buffering_rank buffering_rank.f90)
  add_executable(hooked_fortran_rank hooked_fortran_rank.f90)
  add_executable(plugin_host plugin_host.f90)
  add_executable(shaped_rank shaped_rank.f90)
  add_executable(wide_rank wide_rank.F90)
  foreach(program IN ITEMS fortran_restart buffering_rank hidden_buffering_rank hooked_fortran_rank
                           plugin_host fortran_in_shifts shaped_rank wide_rank)
    set_target_properties(${program} PROPERTIES Fortran_MODULE_DIRECTORY ${program}.modules)
    target_link_libraries(${program} PRIVATE landfall_fortran Threads::Threads)
    target_compile_options(${program} PRIVATE ${LANDFALL_STRICT_FORTRAN})
  endforeach()
  add_executable(buffering_driver buffering_driver.c buffering_model.f90)
  target_link_libraries(buffering_driver PRIVATE landfall)
  target_link_options(hidden_buffering_rank PRIVATE -s LINKER:--exclude-libs,ALL)
  target_link_libraries(plugin_host PRIVATE ${CMAKE_DL_LIBS})
  foreach(program IN ITEMS hidden_buffering_rank plugin_host)
    set_target_properties(${program} PROPERTIES LINKER_LANGUAGE Fortran)
    target_link_options(${program} PRIVATE -static-libgfortran)
  endforeach()
  add_library(writing_plugin MODULE writing_plugin.f90)
  set_target_properties(writing_plugin PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  list(APPEND languages Fortran)
endif()

add_executable(load_plugin load_plugin.c)
function(add_constructor_test name)
  add_library(${name} MODULE checkpoint_in_constructor.c ${ARGN})
  target_link_libraries(${name} PRIVATE landfall Threads::Threads)
  set_target_properties(${name} PROPERTIES Fortran_MODULE_DIRECTORY ${name}.modules
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  add_test(NAME restart.${name}
           COMMAND landfall_cli run --ranks-per-node 2 --max-restarts 1 --
                   $<TARGET_FILE:load_plugin> $<TARGET_FILE:${name}>)
  # A sanitizer's runtime may take the loader's lock itself.
  set_tests_properties(restart.${name} PROPERTIES TIMEOUT 60 LABELS no-sanitizer)
endfunction()
add_constructor_test(checkpoint_in_constructor)
if(LANDFALL_FORTRAN)
  add_constructor_test(checkpoint_in_fortran_constructor buffering_model.f90)
endif()

function(add_naming_test name source library)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${library})
  add_test(NAME restart.${name} COMMAND landfall_cli run --nodes 2 --max-restarts 1 -- $<TARGET_FILE:${name}>)
  set_tests_properties(restart.${name} PROPERTIES TIMEOUT 60)
endfunction()
add_naming_test(c_named_members named_members.c landfall)
if(LANDFALL_FORTRAN)
  add_naming_test(fortran_named_members named_members.f90 landfall_fortran)
endif()

# Each class of a Python file is one test, so that they run side by side.
function(add_restart_tests file)
  foreach(class IN LISTS ARGN)
    add_test(NAME restart.${file}.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${file}.py ${class})
    set_tests_properties(restart.${file}.${class} PROPERTIES
      ENVIRONMENT "PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch"
      SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endfunction()

add_restart_tests(checkpoints Calls OwnBootstraps Input Output Limits Spares Meeting ${languages})
add_restart_tests(names Ensembles Misuse Unnamed Owners)
add_restart_tests(checkpoints Memory)
set_tests_properties(restart.checkpoints.Memory PROPERTIES LABELS no-sanitizer)
add_restart_tests(hooks Cxx ${languages})
add_restart_tests(versions Versions)
add_executable(exiting_rank exiting_rank.c)
target_compile_definitions(exiting_rank PRIVATE _GNU_SOURCE)
target_link_libraries(exiting_rank PRIVATE landfall)
add_executable(leaving_rank leaving_rank.cpp)
target_link_libraries(leaving_rank PRIVATE landfall)
add_executable(late_results late_results.cpp)
target_link_libraries(late_results PRIVATE landfall)
add_restart_tests(exits Deaths Repeats ShortCuts JobsInTurn LastVotes HiddenEnds Servers FullDisks)
set_tests_properties(restart.exits.FullDisks PROPERTIES LABELS no-sanitizer)
add_restart_tests(results PowerCuts)
# Any run that finishes syncs the machine, and so would save what a power cut is to lose.
set(power_cut PROPERTIES LABELS no-sanitizer RUN_SERIAL ON)
set_tests_properties(restart.results.PowerCuts ${power_cut})
add_restart_tests(ends Signals Faults Scripts FailingDisks)
set_tests_properties(restart.ends.FailingDisks PROPERTIES LABELS no-sanitizer)
add_restart_tests(disk Resuming Owners Rivals Damage PausedWriters ${languages})
# A sanitizer's runtime must come before any preloaded library.
add_library(failing_disk MODULE failing_disk.c)
target_compile_definitions(failing_disk PRIVATE _GNU_SOURCE)
set_target_properties(failing_disk PROPERTIES C_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(class Failures Room Stalls Endings Sleepers Superseded StandIns Racks DrainedRacks)
  add_restart_tests(disk ${class})
  set_tests_properties(restart.disk.${class} PROPERTIES LABELS no-sanitizer)
endforeach()
add_executable(partial_rank partial_rank.cpp)
target_link_libraries(partial_rank PRIVATE landfall)
add_library(dying_command MODULE dying_command.c)
target_compile_definitions(dying_command PRIVATE _GNU_SOURCE)
set_target_properties(dying_command PROPERTIES C_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_restart_tests(owners Members Copies CopiesWithoutClaims StoredRuns Advice Restarts Adoptions
                  LateClaims Losses)
set_tests_properties(restart.owners.Adoptions restart.owners.LateClaims restart.owners.Losses
                     PROPERTIES LABELS no-sanitizer)
add_executable(dropping_rank dropping_rank.cpp)
target_link_libraries(dropping_rank PRIVATE landfall)
add_restart_tests(dropped Cxx)
foreach(class Backups Claims Names Renames Mpirun)
  add_restart_tests(disk_faults ${class})
  set_tests_properties(restart.disk_faults.${class} PROPERTIES LABELS no-sanitizer)
endforeach()
foreach(class Sshfs SshfsOfAColleague PowerCuts)
  add_restart_tests(file_systems ${class})
  set_tests_properties(restart.file_systems.${class} PROPERTIES LABELS no-sanitizer)
endforeach()
set_tests_properties(restart.file_systems.PowerCuts ${power_cut})
if(LANDFALL_FORTRAN)
  foreach(program IN ITEMS recording_rank misusing_rank reading_rank)
    add_executable(${program} ${program}.f90)
    set_target_properties(${program} PROPERTIES Fortran_MODULE_DIRECTORY ${program}.modules)
    target_link_libraries(${program} PRIVATE landfall_fortran Threads::Threads)
  endforeach()
  add_executable(static_recording_rank recording_rank.f90)
  set_target_properties(static_recording_rank PROPERTIES
    Fortran_MODULE_DIRECTORY static_recording_rank.modules LINKER_LANGUAGE Fortran)
  target_link_libraries(static_recording_rank PRIVATE landfall_fortran Threads::Threads)
  target_link_options(static_recording_rank PRIVATE -static-libgfortran -s LINKER:--exclude-libs,ALL)
  add_restart_tests(units Kills Misuse FullDisks PowerCuts)
  set_tests_properties(restart.units.FullDisks PROPERTIES LABELS no-sanitizer)
  set_tests_properties(restart.units.PowerCuts ${power_cut})
endif()
pkg_check_modules(NETCDF IMPORTED_TARGET netcdf)
if(NETCDF_FOUND)
  add_executable(c_netcdf_output ${PROJECT_SOURCE_DIR}/examples/c/netcdf_output.c)
  target_link_libraries(c_netcdf_output PRIVATE landfall PkgConfig::NETCDF)
  add_library(dying_writer MODULE dying_writer.c)
  target_compile_definitions(dying_writer PRIVATE _GNU_SOURCE)
  set_target_properties(dying_writer PROPERTIES C_VISIBILITY_PRESET default
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  add_restart_tests(netcdf Kills)
  set_tests_properties(restart.netcdf.Kills PROPERTIES LABELS no-sanitizer)
endif()
add_restart_tests(domains DottedNames)
set_tests_properties(restart.domains.DottedNames PROPERTIES LABELS no-sanitizer)
add_restart_tests(disk_writers LostWriters)
foreach(test room.Removals room.Errors writers.Waits writers.Sharing writers.Terminations)
  string(REPLACE . ";" file_and_class disk_${test})
  add_restart_tests(${file_and_class})
  set_tests_properties(restart.disk_${test} PROPERTIES LABELS no-sanitizer)
endforeach()
add_restart_tests(machines Crashes Silences Overlaps Losses Names Cuts CutSpares Inputs Moves
                  MovesWithoutHost
                  LastNodes PausedHosts Sleepers MuteNameServers CutLoops
                  Firewalls)
add_restart_tests(domains Neighbours Named Lopsided Switches)
set_tests_properties(restart.domains.Named restart.domains.Lopsided restart.domains.Switches
                     PROPERTIES LABELS no-sanitizer)
add_restart_tests(run_ids Sources FirstStarts Commands Outsiders Loops LostLaunchers Reboots)
add_restart_tests(runs Endings Successors EarlySuccessors LostRuns Beginnings Inputs Shortages
                  Troubles)
# It uses up all descriptors, and the sanitizer needs a pipe to check a type.
add_restart_tests(runs Allocations)
set_tests_properties(restart.runs.Allocations PROPERTIES LABELS no-sanitizer)
# The others mostly wait, and use less than a core even under the thread sanitizer.
set_property(TEST restart.checkpoints.Spares restart.checkpoints.Memory restart.machines.Silences
             restart.machines.Losses PROPERTY PROCESSORS 2)
set_property(TEST restart.machines.Crashes PROPERTY PROCESSORS 3)
add_restart_tests(twins Spares Halves Successors Heirs Sleepers Holders InTurn OldHolders Lenders
                  EarlierHolders Finishers ReplacedPairs Rivals Hosts)
add_restart_tests(shutdowns Holders Pairs Members Rolling Followers Links Heirs)
add_restart_tests(returns FinishedJobs LoneSpares Reboots)
add_restart_tests(traces AllKilled Crashes ScriptsFolders EarlierSuspensions LostHosts)
add_restart_tests(partings Moves Hangs Farewells Echoes)
set_tests_properties(restart.partings.Moves PROPERTIES LABELS no-sanitizer)
add_restart_tests(room BusyHeirs SoleHeirs Survivors DamagedHeirs DamagedLeavers BurdenedHeirs
                  BurdenedFollowers)
set_tests_properties(restart.room.BusyHeirs restart.room.SoleHeirs restart.room.Survivors
                     restart.room.DamagedHeirs restart.room.DamagedLeavers
                     restart.room.BurdenedHeirs restart.room.BurdenedFollowers
                     PROPERTIES LABELS no-sanitizer)
add_restart_tests(pace Moves FailedMoves Stalls)
set_tests_properties(restart.pace.Moves restart.pace.FailedMoves PROPERTIES LABELS no-sanitizer)
add_restart_tests(followers Lines Losses StandIns Racks Pairs Outages Endings Twins Proxies)
add_restart_tests(data_network Cables Switches LongOutages DeadFromTheStart SmallDatagrams Plans
                  Pairs ClosedPorts OutagesBehindClosedPorts LateFirewalls FixedPorts
                  TrialsAcrossPairs PartedLaunchers DeadNetworks)
add_restart_tests(machines Interrupts)
add_restart_tests(forms Types)
if(LANDFALL_FORTRAN)
  add_restart_tests(forms Shapes)
endif()
add_restart_tests(cards OneDead AllDead FastestDead Ipv6)
add_test(NAME restart.model_of_votes
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/model_of_votes.py)
set_tests_properties(restart.model_of_votes PROPERTIES LABELS "sim;no-sanitizer" TIMEOUT 900)
add_subdirectory(sim)
add_subdirectory(disk_sim)
