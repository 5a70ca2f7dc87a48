# A stand-in for NVIDIA's driver. Tests that link to `fake_driver` load it when they need it.
add_library(fake_libcuda MODULE fake_libcuda.cpp)
set_target_properties(fake_libcuda PROPERTIES OUTPUT_NAME cuda SUFFIX .so.1
  CXX_VISIBILITY_PRESET default LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_library(fake_driver INTERFACE)
target_include_directories(fake_driver INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(fake_driver INTERFACE FAKE_LIBCUDA="$<TARGET_FILE:fake_libcuda>")
target_link_libraries(fake_driver INTERFACE ${CMAKE_DL_LIBS})
add_dependencies(fake_driver fake_libcuda)

add_executable(gpu_fork_test fork_test.cpp)
target_link_libraries(gpu_fork_test PRIVATE landfall_base GTest::gtest_main)
add_test(NAME gpu.Fork COMMAND gpu_fork_test)
# A sanitizer's own locks may be held at a fork too.
set_tests_properties(gpu.Fork PROPERTIES LABELS no-sanitizer TIMEOUT 120)
