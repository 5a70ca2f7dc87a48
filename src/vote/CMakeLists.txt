add_library(landfall_vote STATIC ballot.cpp inboxes.cpp radix.cpp tally.cpp teller.cpp vote_log.cpp)
target_link_libraries(landfall_vote PUBLIC landfall_shm)
