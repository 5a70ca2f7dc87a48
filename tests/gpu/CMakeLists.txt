# A stand-in for NVIDIA's driver. Tests that link to `fake_driver` load it when they need it.
add_library(fake_libcuda MODULE fake_libcuda.cpp)
set_target_properties(fake_libcuda PROPERTIES OUTPUT_NAME cuda SUFFIX .so.1
  CXX_VISIBILITY_PRESET default LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_library(fake_driver INTERFACE)
target_include_directories(fake_driver INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(fake_driver INTERFACE FAKE_LIBCUDA="$<TARGET_FILE:fake_libcuda>")
target_link_libraries(fake_driver INTERFACE ${CMAKE_DL_LIBS})
add_dependencies(fake_driver fake_libcuda)
