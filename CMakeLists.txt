cmake_minimum_required(VERSION 3.25)
project(Landfall VERSION 0.6.0 LANGUAGES C CXX
        DESCRIPTION "Put-based collectives over a symmetric heap")

include(cmake/Build.cmake)

add_subdirectory(src)
add_subdirectory(bindings)
include(cmake/SharedLibrary.cmake)

if(PROJECT_IS_TOP_LEVEL)
  option(BUILD_TESTING "Build the tests" ON)
  enable_testing()
  add_subdirectory(brinewave)
  add_subdirectory(examples)
  add_subdirectory(benchmarks)
  if(BUILD_TESTING)
    add_subdirectory(tests)
  endif()
  include(cmake/Package.cmake)
endif()

include(cmake/Install.cmake)
