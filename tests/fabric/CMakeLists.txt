# `--transport fabric` over libfabric's tcp provider. soft-roce runs more of the same over verbs.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

function(add_fabric_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "COMMAND;LABELS")
  add_test(NAME fabric.${name} COMMAND ${ARG_COMMAND})
  set(environment LANDFALL_TRANSPORT=fabric LANDFALL_PROVIDER=tcp
      PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
      PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/network)
  set_tests_properties(fabric.${name} PROPERTIES ENVIRONMENT "${environment}"
    LABELS "fabric;${ARG_LABELS}" PROCESSORS 2 SKIP_RETURN_CODE 77 TIMEOUT 400)
  if(NOT LIBFABRIC_FOUND)
    set_tests_properties(fabric.${name} PROPERTIES DISABLED ON)
  endif()
endfunction()

function(add_fabric_system_test name filter options)
  separate_arguments(options)
  add_fabric_test(system.${name} ${ARGN}
                  COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --heap 8MiB ${options} --
                          $<TARGET_FILE:system_tests> --gtest_filter=${filter})
endfunction()

function(add_fabric_fault_test scenario seed)
  add_fabric_test(faults.${scenario} ${ARGN}
                  COMMAND Python3::Interpreter ${PROJECT_SOURCE_DIR}/tests/faults/faults.py run
                          ${scenario} --seed ${seed} --driver lanes
                          --programs ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endfunction()

add_fabric_system_test(calls Calls* "--nodes 3 --ranks-per-node 2" LABELS no-sanitizer)
add_fabric_system_test(small_rings DataPath.*:OrdinaryMemory.*
                       "--nodes 3 --ranks-per-node 2 --socket-buffer 64KiB")

add_fabric_fault_test(kill_engine 1)
add_fabric_fault_test(load_hostile 2 LABELS no-sanitizer)
add_fabric_fault_test(bulk_pause_engine_2s 3 LABELS no-sanitizer)
add_fabric_fault_test(bulk_wake_engine_while_settling 4 LABELS no-sanitizer)
add_fabric_fault_test(bulk_withdraw 5 LABELS no-sanitizer)
add_fabric_fault_test(stop_node 6 LABELS no-sanitizer)
add_fabric_fault_test(cut_node 7 LABELS no-sanitizer)
add_fabric_fault_test(resume_kill_node 8 LABELS no-sanitizer)
add_fabric_fault_test(dead_card 9 LABELS no-sanitizer)
add_fabric_fault_test(kill_rank_beside_dead_card 10 LABELS no-sanitizer)

foreach(class StartUp Engines Brinewave DeadPort ShortCut CutsInTurn StuckConnections BrokenConnections
              FailedWrite)
  add_fabric_test(${class} LABELS no-sanitizer
                  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_fabric.py ${class})
endforeach()

add_fabric_test(DeadCard LABELS no-sanitizer
                COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_detours.py DeadCard)

foreach(class Strangers FirstWrite Descriptors)
  add_fabric_test(${class} LABELS no-sanitizer
                  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_tcp.py ${class})
endforeach()

if(LIBFABRIC_FOUND)
  add_library(other_card MODULE other_card.cpp)
  target_include_directories(other_card SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  target_compile_definitions(other_card PRIVATE REAL_LIBFABRIC="${LIBFABRIC_LIBDIR}/libfabric.so.1")
  target_link_libraries(other_card PRIVATE ${CMAKE_DL_LIBS})
  target_link_options(other_card PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/other_card.map)
  set_target_properties(other_card PROPERTIES OUTPUT_NAME fabric SUFFIX .so.1 CXX_VISIBILITY_PRESET default
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/other_card)
endif()
add_fabric_test(OtherCards LABELS no-sanitizer
                COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_fabric.py OtherCards)
