add_library(landfall_vote STATIC tally.cpp vote_log.cpp)
target_link_libraries(landfall_vote PUBLIC landfall_shm)
