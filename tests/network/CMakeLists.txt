find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(traffic_rank traffic_rank.cpp)
target_link_libraries(traffic_rank PRIVATE landfall)

add_executable(waiting_rank waiting_rank.cpp)
target_link_libraries(waiting_rank PRIVATE landfall)

add_executable(sums_rank sums_rank.cpp)
target_link_libraries(sums_rank PRIVATE landfall)

add_executable(voting_rank voting_rank.cpp)
target_link_libraries(voting_rank PRIVATE landfall)

add_executable(watch_port watch_port.cpp)
target_link_libraries(watch_port PRIVATE landfall_shm fmt::fmt)

add_library(hashing_cards MODULE hashing_cards.cpp)

function(add_network_tests)
  cmake_parse_arguments(PARSE_ARGV 0 ARG "" "FILE" "CLASSES;LABELS")
  if(NOT ARG_FILE)
    set(ARG_FILE test_paths.py)
  endif()
  foreach(class IN LISTS ARG_CLASSES)
    add_test(NAME network.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${ARG_FILE} ${class})
    set_tests_properties(network.${class} PROPERTIES
      ENVIRONMENT "PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch"
      LABELS "network;${ARG_LABELS}" SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endfunction()

add_network_tests(CLASSES PathMtu Trains Addresses UnusedLink LostMachine LastWords
                  AbsentSpare StrandedLauncher MissedStart LateNode)
add_network_tests(CLASSES SharedLink Crowd TimeSlices LostProbes StoppedLauncher DebuggedRank
                  ChokedPorts LABELS no-sanitizer)
add_network_tests(FILE test_choice.py CLASSES Unasked Asked Ipv6 DeadRendezvousCard)
add_network_tests(FILE test_choice.py CLASSES Doctor LABELS no-sanitizer)
add_network_tests(FILE test_rails.py CLASSES Rails RailsOfRanks RoutedRail RoutedRailOfIpv6 OneCard)
add_network_tests(FILE test_cards.py CLASSES OwnCards OwnCardsOfIpv6 TemporaryAddress)
add_network_tests(FILE test_queues.py CLASSES Dscp DscpOfIpv6 Marks MarksOfIpv6)
add_network_tests(FILE test_votes.py CLASSES DroppedPlan LateEcho ReturnedHalo SlowLeaver
                  LABELS no-sanitizer)
set_property(TEST network.Rails network.RailsOfRanks network.RoutedRail network.RoutedRailOfIpv6
                  network.OneCard network.OwnCards network.OwnCardsOfIpv6 network.TemporaryAddress
             PROPERTY PROCESSORS 3)
# The others mostly wait, and use less than a core even under the thread sanitizer.
set_property(TEST network.PathMtu network.Trains network.SharedLink network.Crowd network.TimeSlices
             PROPERTY PROCESSORS 2)
