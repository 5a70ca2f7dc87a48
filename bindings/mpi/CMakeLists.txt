find_package(MPI COMPONENTS C)
if(NOT MPI_C_FOUND)
  message(STATUS "No MPI: liblandfall_mpi is left out")
  return()
endif()

function(export_only target map)
  target_link_options(${target} PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/${map})
  set_target_properties(${target} PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${map})
endfunction()

# The library that programs load. It depends on no MPI, and loads the backend for the program's.
add_library(landfall_mpi SHARED
  ${PROJECT_SOURCE_DIR}/src/base/elf_object.cpp
  loader/exports.cpp loader/libraries.cpp loader/missing_calls.cpp)
add_library(Landfall::mpi ALIAS landfall_mpi)
target_include_directories(landfall_mpi PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_mpi PRIVATE fmt::fmt ${CMAKE_DL_LIBS})
export_only(landfall_mpi loader/exports.map)
set_target_properties(landfall_mpi PROPERTIES
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} EXPORT_NAME mpi)

# Adds the backend for an MPI's binary interface, which the soname's number stands for.
function(add_backend libraries folders)
  list(FILTER libraries INCLUDE REGEX "/libmpi[^/]*\\.so")
  list(GET libraries 0 library)
  file(REAL_PATH ${library} library)
  string(REGEX MATCH "\\.so\\.([0-9]+)" unused ${library})
  set(target mpi-${CMAKE_MATCH_1})
  if(TARGET ${target})
    return()
  endif()
  add_library(${target} MODULE
    blocks.cpp call.cpp collective_calls.cpp communicator_calls.cpp datatype.cpp dispatch.cpp
    environment_calls.cpp failure.cpp fault_watch.cpp grid.cpp interpose.cpp mismatch.cpp
    left_bytes.cpp observed_calls.cpp
    options.cpp own_self.cpp packer.cpp progress.cpp report.cpp request_calls.cpp requests.cpp
    rounds.cpp runtime.cpp scratch.cpp size_rule.cpp teams.cpp transfer.cpp)
  target_compile_definitions(${target} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_include_directories(${target} SYSTEM PRIVATE ${folders})
  target_link_libraries(${target} PRIVATE landfall landfall_settings ${CMAKE_DL_LIBS})
  export_only(${target} exports.map)
  set_target_properties(${target} PROPERTIES
    PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/landfall)
  add_dependencies(landfall_mpi ${target})
  set(LANDFALL_MPI_BACKENDS ${LANDFALL_MPI_BACKENDS} ${target} CACHE INTERNAL "")
endfunction()

set(LANDFALL_MPI_BACKENDS "" CACHE INTERNAL "")
add_backend("${MPI_C_LIBRARIES}" "${MPI_C_INCLUDE_DIRS}")
# Distributions install both of these side by side.
foreach(package mpich ompi-c)
  pkg_check_modules(LANDFALL_${package} QUIET ${package})
  if(LANDFALL_${package}_FOUND)
    add_backend("${LANDFALL_${package}_LINK_LIBRARIES}" "${LANDFALL_${package}_INCLUDE_DIRS}")
  endif()
endforeach()
