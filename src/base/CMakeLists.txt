add_library(landfall_base STATIC bound_socket.cpp ip_address.cpp
                                 copy.cpp elf_object.cpp error.cpp log.cpp mapping.cpp
                                 program_threads.cpp reduce.cpp unwinding_watch.cpp user_socket.cpp
                                 version.cpp)
target_sources(landfall_base PRIVATE device_memory.cpp wide_sum.cpp)
target_include_directories(landfall_base PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_base PUBLIC fmt::fmt Threads::Threads ${CMAKE_DL_LIBS})
set_source_files_properties(reduce.cpp PROPERTIES COMPILE_OPTIONS -O3)  # Vectorizes its loops.
set_source_files_properties(version.cpp PROPERTIES
  COMPILE_DEFINITIONS LANDFALL_VERSION="${PROJECT_VERSION}")
