add_library(landfall_shm STATIC vote_header.cpp names.cpp bell.cpp doorbells.cpp handover.cpp lazy_mapping.cpp
                                gate.cpp loans.cpp owners_copy.cpp port_room.cpp process_memory.cpp reader_thread.cpp row_maps.cpp)
target_link_libraries(landfall_shm PUBLIC landfall_base PRIVATE PkgConfig::SODIUM)
