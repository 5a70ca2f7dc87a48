add_library(landfall_rank STATIC membership.cpp mismatch.cpp one_sided.cpp shape.cpp steps.cpp)
target_link_libraries(landfall_rank PUBLIC landfall_shm)
