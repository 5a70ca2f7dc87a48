foreach(example put_with_fence pencil_transpose overlap checkpoint_restart)
  string(REPLACE "_" "-" program example-${example})
  add_executable(${program} ${example}.cpp)
  target_link_libraries(${program} PRIVATE Landfall::landfall)
endforeach()

if(BUILD_TESTING)
  set(bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set(launch ${bin}/landfall run --nodes 3 --ranks-per-node 2 --network congested --)
  add_test(NAME example.put_with_fence COMMAND ${launch} ${bin}/example-put-with-fence)
  add_test(NAME example.pencil_transpose COMMAND ${launch} ${bin}/example-pencil-transpose)
  add_test(NAME example.overlap COMMAND ${launch} ${bin}/example-overlap)
  add_test(NAME example.checkpoint_restart
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/checkpoint_restart_test.sh ${bin})
  set_tests_properties(example.put_with_fence example.overlap
                       example.pencil_transpose example.checkpoint_restart
                       PROPERTIES TIMEOUT 60 PROCESSORS 2)
endif()

# The examples in subfolders are built and run from the test folder of their binding.
