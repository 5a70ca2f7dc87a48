add_library(landfall_shmem SHARED
  advice.cpp atomics.cpp collectives.cpp environment.cpp executable.cpp fork.cpp
  fork_tracer.cpp heap.cpp imports.cpp locks.cpp
  mappings.cpp on_exit.cpp ordering.cpp protections.cpp queries.cpp reductions.cpp rma.cpp runtime.cpp
  start_and_end.cpp statics.cpp stopped_threads.cpp streams.cpp teams.cpp threads.cpp waits.cpp)
add_library(Landfall::shmem ALIAS landfall_shmem)
target_include_directories(landfall_shmem PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(landfall_shmem PRIVATE landfall landfall_base)
# A call that <shmem.h> does not declare would be compiled and then hidden.
target_compile_options(landfall_shmem PRIVATE -Wmissing-declarations)
# A sanitizer reads a variable that lies among the executable's, which a forked child lacks at first.
# So does a stack protector, in a thread whose stack is a static array.
# advice.cpp runs before a sanitizer has started, and in every thread that calls `syscall`.
set_source_files_properties(advice.cpp fork.cpp fork_tracer.cpp protections.cpp
                            PROPERTIES COMPILE_OPTIONS "-fno-sanitize=all;-fno-stack-protector")
# nodelete: the handlers for exit and fork must outlive a dlclose.
# initfirst: its fork handlers must be the oldest. So no other constructor may need a library.
# init: names nothing, so _init is not run. It would call __gmon_start__ before a sanitizer has started.
target_link_options(landfall_shmem PRIVATE LINKER:-z,nodelete LINKER:-z,initfirst LINKER:-init,landfall_none
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(landfall_shmem PROPERTIES
  EXPORT_NAME shmem VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
