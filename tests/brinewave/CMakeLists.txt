find_package(Python3 REQUIRED COMPONENTS Interpreter)
set(bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_executable(brinewave-model-test model_test.cpp)
target_link_libraries(brinewave-model-test PRIVATE brinewave_model GTest::gmock)
add_test(NAME brinewave.model
         COMMAND ${bin}/landfall run --nodes 3 --ranks-per-node 3,1,2 --
                 $<TARGET_FILE:brinewave-model-test> --gtest_brief=1)
set_tests_properties(brinewave.model PROPERTIES TIMEOUT 120 PROCESSORS 2)

foreach(case same_bits resumes any_ranks names_itself defaults options lost_output)
  add_test(NAME brinewave.${case}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/program_test.py ${bin}
                   Program.test_${case})
  set_tests_properties(brinewave.${case} PROPERTIES TIMEOUT 180 PROCESSORS 2)
endforeach()
