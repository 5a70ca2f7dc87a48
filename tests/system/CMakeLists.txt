add_executable(system_tests
  allreduce_test.cpp collectives_test.cpp endings_test.cpp footprint_test.cpp harness.cpp
  insight_test.cpp memory_test.cpp misuse_test.cpp one_sided_test.cpp other_user_test.cpp
  concurrency_test.cpp deadlock_test.cpp layouts_test.cpp mixing_test.cpp
  plans_test.cpp startup_test.cpp strays_test.cpp teams_test.cpp)
target_sources(system_tests PRIVATE long_copies_test.cpp resize_test.cpp scarcity_test.cpp)
target_sources(system_tests PRIVATE data_path_test.cpp held_up_test.cpp transfers_test.cpp)
target_sources(system_tests PRIVATE ordinary_memory_test.cpp ready_test.cpp second_address_test.cpp)
target_sources(system_tests PRIVATE copy_paths_test.cpp device_memory_test.cpp late_reader_test.cpp)
target_sources(system_tests PRIVATE claims_test.cpp grids_test.cpp halos_test.cpp)
target_sources(system_tests PRIVATE named_arrays_test.cpp)
target_link_libraries(system_tests PRIVATE landfall landfall_settings landfall_transport fake_driver
                                           GTest::gmock nlohmann_json::nlohmann_json)

# Runs the suites that match FILTER on every rank of a job that is started with OPTIONS.
function(add_system_test name filter options)
  cmake_parse_arguments(PARSE_ARGV 3 ARG "" "" "LABELS;ARGUMENTS")
  separate_arguments(options)
  add_test(NAME system.${name}
           COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --heap 8MiB ${options} --
                   $<TARGET_FILE:system_tests> --gtest_filter=${filter} ${ARG_ARGUMENTS})
  # CTest starts the costliest first. Otherwise narrow tests take each free core, and these wait.
  set_tests_properties(system.${name} PROPERTIES COST 100
    LABELS "system;${ARG_LABELS}" PROCESSORS 4 SKIP_REGULAR_EXPRESSION "SKIPPED" TIMEOUT 400)
endfunction()

set(two_by_two "--nodes 2 --ranks-per-node 2")
add_system_test(calls.alone Calls* "--nodes 1 --ranks-per-node 1")
add_system_test(calls.one_node Calls* "--nodes 1 --ranks-per-node 5")
# Left to itself the choice of driver depends on the machine's cores, so most jobs name theirs.
add_system_test(calls.uneven_nodes Calls* "--nodes 3 --ranks-per-node 7,7,3 --driver lanes")
add_system_test(LargeSplit LargeSplit.* "--nodes 3 --ranks-per-node 43 --lanes 1"
                LABELS no-sanitizer)
add_system_test(SharedCores SharedCores.* "--nodes 3 --ranks-per-node 2")
add_system_test(calls.deep_tree Calls* "--nodes 9 --ranks-per-node 1 --radix 2")
add_system_test(calls.interleaved Calls* "--nodes 1 --ranks-per-node 8 --driver ranks"
                ARGUMENTS interleaved)
add_system_test(calls.mtu_1500 Calls* "--nodes 3 --ranks-per-node 2 --mtu 1500 --driver lanes")
add_system_test(calls.no_offload Calls*
                "${two_by_two} --offload off --socket-buffer 100KiB --driver ranks")
set(hostile "--nodes 3 --ranks-per-node 2 --network hostile")
add_system_test(calls.hostile.lanes Calls* "${hostile} --driver lanes")
set_tests_properties(system.calls.hostile.lanes PROPERTIES COST 300)
add_system_test(calls.hostile.ranks Calls/*:Calls.APlan*:Calls.*InPlace:Calls.Boxes*
                "${hostile} --driver ranks")
foreach(driver lanes ranks)
  set(three_by_two "--nodes 3 --ranks-per-node 2 --driver ${driver}")
  add_system_test(light.${driver} Calls.*:DefaultNetwork.* "${three_by_two} --network light --mtu 1500")
  add_system_test(misuse.${driver} Misuse.* "${three_by_two}")
  add_system_test(Ready.${driver} Ready.* "${three_by_two}")
  add_system_test(DataPath.${driver} DataPath.* "${three_by_two}")
  add_system_test(FewSlices.${driver} FewSlices.* "--ranks-per-node 2,1,2,1,2 --driver ${driver} --grace 400s")
  foreach(suite Concurrency Endings LeavingAPlan Memory SecondAddress)
    add_system_test(${suite}.${driver} ${suite}.* "${two_by_two} --driver ${driver}")
  endforeach()
endforeach()
add_system_test(Grids.alone Grids.Drawn* "--nodes 1 --ranks-per-node 1")
add_system_test(Grids Grids.* "--nodes 3 --ranks-per-node 3,2,1")
add_system_test(Grids.hostile Grids.Drawn* "${two_by_two} --network hostile --mtu 1500")
add_system_test(Halos.alone Halos.Drawn* "--nodes 1 --ranks-per-node 1")
add_system_test(Halos Halos.* "--nodes 3 --ranks-per-node 3,2,1")
add_system_test(Halos.hostile Halos.Drawn*:Halos.Large* "${two_by_two} --network hostile --mtu 1500")
add_system_test(Claims Claims.* "--nodes 2 --ranks-per-node 2,1")
add_system_test(HookedClaims HookedClaims.* "--nodes 2")
foreach(case Drawn APart AMargin Padding TwoFields AStructure NoLayers)
  add_system_test(NamedArrays.${case} NamedArrays.${case}* "--nodes 3 --ranks-per-node 3,2,1")
endforeach()
add_system_test(FailedGrids FailedGrids.* "--nodes 2 --ranks-per-node 2 --grace 400s")
add_system_test(StrandedHalo StrandedHalo.* "${two_by_two}")
set_tests_properties(system.StrandedHalo PROPERTIES PROCESSORS 1)
add_system_test(OrdinaryMemory.jitter OrdinaryMemory.* "--nodes 3 --ranks-per-node 2 --driver lanes")
add_system_test(OrdinaryMemory.hostile OrdinaryMemory.* "${two_by_two} --driver lanes --network hostile --mtu 1500")
foreach(suite UncopiedMemory SlowOrdinaryMemory HeldLane BadOrdinaryMemory)
  add_system_test(${suite} ${suite}.* "--nodes 3 --driver lanes" LABELS no-sanitizer)
  set_tests_properties(system.${suite} PROPERTIES PROCESSORS 1)
endforeach()
add_system_test(BadNeighbour BadNeighbour.* "--nodes 1 --ranks-per-node 2" LABELS no-sanitizer)
foreach(suite AskingLinux FatalFilter HeldNeighbour HeldOwner)
  add_system_test(${suite} ${suite}.* "${two_by_two} --driver lanes" LABELS no-sanitizer)
  set_tests_properties(system.${suite} PROPERTIES PROCESSORS 1)
endforeach()
foreach(driver lanes ranks)
  add_system_test(LittleMemory.${driver} LittleMemory.* "${two_by_two} --driver ${driver}")
endforeach()
add_system_test(HeldTeller HeldTeller.* "${two_by_two} --driver lanes --lanes 1" LABELS no-sanitizer)
set_tests_properties(system.HeldTeller PROPERTIES PROCESSORS 1)
function(add_copy_path name options)
  foreach(test CopyPaths.${name} CopyPaths.${name}.refused)
    add_system_test(${test} Rows/CopyPaths.* "${options} --grace 400s" LABELS no-sanitizer)
    set_tests_properties(system.${test} PROPERTIES PROCESSORS 2)
  endforeach()
  set_tests_properties(system.CopyPaths.${name}.refused PROPERTIES ENVIRONMENT WITHOUT_CALLS_BY_PID=1)
endfunction()
add_copy_path(lanes "--nodes 2 --driver lanes")
add_copy_path(ranks "--nodes 2 --driver ranks")
add_copy_path(neighbours "--nodes 1 --ranks-per-node 2")
foreach(suite AlignedWords AnotherUser DeviceMemory Insight Leaving Startup Strays Waiting)
  add_system_test(${suite} ${suite}.* "${two_by_two}")
endforeach()
# These mostly sleep, so they run side by side.
set_property(TEST system.calls.hostile.lanes system.calls.hostile.ranks system.Endings.lanes
             system.Endings.ranks system.Leaving system.Waiting PROPERTY PROCESSORS 2)
foreach(case ALeaverEnds ALeaverStrands RanksThatAll TeamsAndPlans NotWhileOne NotWhileAnother
             NotWhileAThread NotWhileConditions NotBesideAThread NotBesideAWaitFor
             NotBesideAWaiter NotWhileAHook NotUntilAForked NotWithAChild)
  add_system_test(Deadlock.${case} Deadlock.${case}* "${two_by_two}")
  set_tests_properties(system.Deadlock.${case} PROPERTIES PROCESSORS 1)
endforeach()
add_system_test(Deadlock.NotBehindAQueue Deadlock.NotBehindAQueue* "--nodes 4" LABELS no-sanitizer)
foreach(case NoSilence NoDeadlock EndWithTheJob)
  add_system_test(LongCopies.${case} LongCopies.*${case} "${two_by_two}" LABELS no-sanitizer)
  set_tests_properties(system.LongCopies.${case} PROPERTIES PROCESSORS 1)
endforeach()
foreach(case InAHook InASignalHandler ByAPageFault ByAComparison InTheBackground)
  add_system_test(HeldUp.${case} HeldUp.${case}* "--nodes 2 --driver ranks" LABELS no-sanitizer)
  set_tests_properties(system.HeldUp.${case} PROPERTIES PROCESSORS 1)
endforeach()
foreach(case AsALeader OnlyPutsOff)
  add_system_test(HeldUp.${case} HeldUp.${case}* "--ranks-per-node 2,1" LABELS no-sanitizer)
  set_tests_properties(system.HeldUp.${case} PROPERTIES PROCESSORS 1)
endforeach()
add_system_test(LeavingAmidJitter LeavingAmidJitter.* "--nodes 5 --network delay=300ms,jitter=400ms"
                LABELS no-sanitizer)
set_tests_properties(system.LeavingAmidJitter PROPERTIES PROCESSORS 1)
# The grace begins with the first of its aborts, and its later jobs must fit in.
add_system_test(CrowdedEnding CrowdedEnding.* "--nodes 2 --network delay=20ms --grace 400s")
add_system_test(LargeCrowd LargeCrowd.* "--nodes 2 --driver ranks --network delay=20ms --grace 400s"
                LABELS no-sanitizer)
# Its processor time can double on a busy machine.
set_tests_properties(system.LargeCrowd PROPERTIES RUN_SERIAL ON)
add_system_test(Scarcity Scarcity.* "${two_by_two} --driver lanes")
add_system_test(Limits Limits.* "${two_by_two}" LABELS no-sanitizer)
# It counts page faults, which grow when a rank is late.
set_tests_properties(system.Limits PROPERTIES RUN_SERIAL ON)
add_system_test(Huge Huge.* "--nodes 2 --ranks-per-node 1" LABELS no-sanitizer)
add_system_test(ManyRanks ManyRanks.* "--nodes 4 --ranks-per-node 16" LABELS no-sanitizer)
add_system_test(footprint.small Footprint.* "${two_by_two}" LABELS no-sanitizer)
add_system_test(footprint.large Footprint.* "--nodes 4 --ranks-per-node 16" LABELS no-sanitizer)
add_system_test(IdleLane IdleLane.* "--nodes 1 --lanes 2" LABELS no-sanitizer)
set_tests_properties(system.IdleLane PROPERTIES PROCESSORS 1)
add_library(sleepy_yield MODULE sleepy_yield.cpp)
set_tests_properties(system.footprint.small system.footprint.large PROPERTIES RUN_SERIAL ON
                     ENVIRONMENT LD_PRELOAD=$<TARGET_FILE:sleepy_yield>)

# It uses up all descriptors, and the sanitizer needs a pipe to check a type.
set_property(TEST system.Deadlock.NotWithAChild APPEND PROPERTY LABELS no-sanitizer)

add_library(waiting_plugin MODULE waiting_plugin.cpp)
add_dependencies(system_tests waiting_plugin)
set_source_files_properties(deadlock_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS WAITING_PLUGIN="$<TARGET_FILE:waiting_plugin>")
# A sanitizer's runtime may take that lock itself.
add_system_test(Deadlock.NorAHang Deadlock.NorAHang* "--nodes 2" LABELS no-sanitizer)
set_tests_properties(system.Deadlock.NorAHang PROPERTIES PROCESSORS 1)

add_library(fickle_kernel MODULE fickle_kernel.cpp)
add_system_test(calls.fickle_kernel Calls* "${two_by_two}" LABELS no-sanitizer)
set_tests_properties(system.calls.fickle_kernel PROPERTIES
                     ENVIRONMENT LD_PRELOAD=$<TARGET_FILE:fickle_kernel>)

add_executable(last_thread_rank last_thread_rank.cpp)
target_link_libraries(last_thread_rank PRIVATE landfall)
function(add_last_thread_test name outcome)
  add_test(NAME system.LastThread.${name} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run
           --nodes 2 --grace 10s -- $<TARGET_FILE:last_thread_rank> ${ARGN})
  # A sanitizer's own thread would keep the process alive.
  set_tests_properties(system.LastThread.${name} PROPERTIES
    PASS_REGULAR_EXPRESSION ${outcome} LABELS "system;no-sanitizer" TIMEOUT 60)
endfunction()
add_last_thread_test(FailsAJobThatIsNotLeft "rank_died of rank 1")
add_last_thread_test(RunsTheExitHandlers "all have left" static)
add_last_thread_test(ExitsAfterAFailure "the last exit handler ran" static abort)
add_last_thread_test(ExitsWithATimeline "the last exit handler ran" static abort)
set_tests_properties(system.LastThread.ExitsWithATimeline PROPERTIES
                     ENVIRONMENT LANDFALL_TIMELINE=${CMAKE_CURRENT_BINARY_DIR}/last_thread.json)

add_executable(woken_rank woken_rank.cpp)
target_link_libraries(woken_rank PRIVATE landfall)
find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME system.WokenNode COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_woken_node.py)
set_tests_properties(system.WokenNode PROPERTIES LABELS "system;no-sanitizer" TIMEOUT 300
  ENVIRONMENT "PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch")

# Under the other ABI of std::string, a Bootstrap of the program's own must not compile.
add_test(NAME system.old_string_abi
         COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -D_GLIBCXX_USE_CXX11_ABI=0
                 -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/debug_containers_rank.cpp)
set_tests_properties(system.old_string_abi PROPERTIES
                     PASS_REGULAR_EXPRESSION NeedsGlibcxxUseCxx11Abi LABELS system TIMEOUT 120)

add_executable(debug_containers_rank debug_containers_rank.cpp)
target_compile_definitions(debug_containers_rank PRIVATE _GLIBCXX_DEBUG)
target_link_libraries(debug_containers_rank PRIVATE landfall)
add_test(NAME system.debug_containers COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run
         --nodes 2 -- $<TARGET_FILE:debug_containers_rank>)
set_tests_properties(system.debug_containers PROPERTIES LABELS system TIMEOUT 60)

# A program of its own, since it replaces operator new.
add_executable(full_heap_tests full_heap_test.cpp harness.cpp)
target_link_libraries(full_heap_tests PRIVATE landfall landfall_settings GTest::gmock)
# Most of its jobs fail, and their launcher must wait for the rest. It mostly sleeps.
add_test(NAME system.FullHeap COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --nodes 2
         --heap 8MiB --grace 400s -- $<TARGET_FILE:full_heap_tests>)
set_tests_properties(system.FullHeap PROPERTIES LABELS "system;no-sanitizer" TIMEOUT 400)
