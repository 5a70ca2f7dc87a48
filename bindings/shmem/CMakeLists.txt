add_library(landfall_shmem SHARED
  atomics.cpp collectives.cpp environment.cpp executable.cpp heap.cpp locks.cpp mpi_at_exit.cpp
  ordering.cpp protection.cpp queries.cpp reductions.cpp rma.cpp runtime.cpp start_and_end.cpp
  symmetric.cpp teams.cpp waits.cpp)
add_library(Landfall::shmem ALIAS landfall_shmem)
target_include_directories(landfall_shmem PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(landfall_shmem PRIVATE landfall landfall_base)
# A call that <shmem.h> does not declare would be compiled and then hidden.
target_compile_options(landfall_shmem PRIVATE -Wmissing-declarations)
# nodelete: the exit handler must outlive a dlclose.
target_link_options(landfall_shmem PRIVATE LINKER:-z,nodelete
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(landfall_shmem PROPERTIES
  EXPORT_NAME shmem VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
