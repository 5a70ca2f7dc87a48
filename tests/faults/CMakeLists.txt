find_package(CLI11 REQUIRED)
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

add_library(workload_base STATIC workload/area.cpp workload/history.cpp workload/pages.cpp)
target_link_libraries(workload_base PUBLIC landfall CLI11::CLI11 fmt::fmt
                                           nlohmann_json::nlohmann_json)

add_executable(fault-workload
  workload/allreduce.cpp workload/buffers.cpp workload/collectives.cpp workload/main.cpp
  workload/halos.cpp workload/mix.cpp workload/one_sided.cpp workload/plans.cpp workload/rank.cpp
  workload/second_thread.cpp workload/side.cpp workload/surround.cpp workload/threads.cpp
  workload/transfer.cpp workload/tripwire.cpp)
target_link_libraries(fault-workload PRIVATE workload_base)

add_executable(checkpoint-workload workload/checkpoints.cpp)
target_link_libraries(checkpoint-workload PRIVATE workload_base)

add_test(NAME faults.checker COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/test_checker.py)
add_test(NAME faults.driver COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/test_driver.py)
set_tests_properties(faults.checker faults.driver PROPERTIES TIMEOUT 60 LABELS faults)

function(add_fault_test name)
  add_test(NAME faults.${name}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/faults.py ${ARGN}
                   --programs $<TARGET_FILE_DIR:fault-workload>)
  # Most of a scenario is a wait, and it uses about one core.
  set_tests_properties(faults.${name} PROPERTIES TIMEOUT 400 PROCESSORS 2 SKIP_RETURN_CODE 77
                                                 LABELS faults)
endfunction()

# Every scenario once. Successive seeds hit three different nodes in turn.
execute_process(COMMAND ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/faults.py list
                OUTPUT_VARIABLE scenarios COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "[^\n]+" scenarios "${scenarios}")
file(GLOB drivers driver/*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${drivers})
set(seed 0)
foreach(scenario IN LISTS scenarios)
  math(EXPR seed "${seed} + 1")
  add_fault_test(${scenario} run ${scenario} --seed ${seed})
  if(scenario MATCHES "^(lent|no_rights)_(cut|wake_node|pause_engine)")
    # Their large blocks are costly, and the other scenarios take the sanitizers along these paths.
    set_property(TEST faults.${scenario} APPEND PROPERTY LABELS no-sanitizer)
  endif()
  if(scenario MATCHES "^no_rights")
    # Their ranks and copy threads never rest.
    set_property(TEST faults.${scenario} PROPERTY PROCESSORS 6)
  elseif(scenario MATCHES "^slow_receiver")
    list(APPEND costly faults.${scenario})
  elseif(scenario MATCHES "threads|^(crowd|load_|resume_)")
    set_property(TEST faults.${scenario} PROPERTY PROCESSORS 4)
  endif()
endforeach()
# The rendezvous host is killed and a node's only rank is stopped, which once hung its launcher.
add_fault_test(regression.hung_launcher run two_faults --seed 8703)
add_fault_test(soak soak --seconds 10)
add_fault_test(soak_light soak --seconds 10 --network light)
add_fault_test(soak_plans soak --seconds 10 --mix plans)

# These have dozens of nodes, or judge milliseconds.
set_property(TEST faults.far_target faults.incast faults.shared_uplink ${costly} PROPERTY PROCESSORS 8)

# Sanitizers hold on to freed memory, and make these crowds and heaps too costly.
set_property(TEST faults.soak faults.soak_light faults.soak_plans faults.large_offsets faults.crowd faults.incast
             faults.churn ${costly} APPEND PROPERTY LABELS no-sanitizer)
