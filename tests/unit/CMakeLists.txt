find_package(rapidcheck REQUIRED)

add_executable(unit_tests base_test.cpp connection_test.cpp call_pace_test.cpp congestion_test.cpp rounds_test.cpp
                          lane_test.cpp send_queue_test.cpp spinner_test.cpp
                          path_test.cpp shape_test.cpp step_test.cpp wire_test.cpp
                          kill_switch_test.cpp lease_test.cpp teller_test.cpp lane_choice_test.cpp)
target_sources(unit_tests PRIVATE block_queue_test.cpp credit_test.cpp endpoint_test.cpp
                                  orders_test.cpp slab_pace_test.cpp slots_test.cpp verdict_test.cpp footprint_test.cpp
                                  doorbells_test.cpp strangers_test.cpp starvation_test.cpp copy_test.cpp
                                  engine_start_test.cpp socket_test.cpp held_threads_test.cpp)
target_sources(unit_tests PRIVATE exposed_memory_test.cpp loans_test.cpp process_memory_test.cpp)
target_sources(unit_tests PRIVATE grid_test.cpp)
target_sources(unit_tests PRIVATE engine_loop_test.cpp rings_test.cpp)
target_sources(unit_tests PRIVATE huge_pages_test.cpp vitals_test.cpp wide_sum_test.cpp)
target_sources(unit_tests PRIVATE refused_trains_test.cpp home_core_test.cpp lost_tail_test.cpp port_room_test.cpp)
target_sources(unit_tests PRIVATE page_pipe_test.cpp sending_trials_test.cpp)
target_link_options(unit_tests PRIVATE LINKER:--wrap=vmsplice,--wrap=splice)
target_link_options(unit_tests PRIVATE LINKER:--wrap=sendmmsg,--wrap=setsockopt,--wrap=sched_setaffinity)
target_link_libraries(unit_tests PRIVATE landfall_lane landfall_runtime GTest::gmock_main rapidcheck)
target_sources(unit_tests PRIVATE networks_test.cpp number_test.cpp)
target_sources(unit_tests PRIVATE ${PROJECT_SOURCE_DIR}/src/launcher/pmi/own_user.cpp)
gtest_discover_tests(unit_tests TEST_PREFIX unit. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS unit TIMEOUT 300)
target_sources(unit_tests PRIVATE arrival_clock_test.cpp)

# The gate replaces five socket calls of the whole program.
if(LIBFABRIC_FOUND)
  add_executable(tcp_gate_tests tcp_gate_test.cpp)
  target_link_libraries(tcp_gate_tests PRIVATE landfall_cards GTest::gtest_main)
  gtest_discover_tests(tcp_gate_tests TEST_PREFIX unit. DISCOVERY_MODE PRE_TEST
                       PROPERTIES LABELS unit TIMEOUT 300)
endif()
