add_library(landfall_shm STATIC ballot.cpp bell.cpp handover.cpp)
target_link_libraries(landfall_shm PUBLIC landfall_base)
