add_library(landfall_collective STATIC membership.cpp mismatch.cpp shape.cpp steps.cpp)
target_link_libraries(landfall_collective PUBLIC landfall_rma)
