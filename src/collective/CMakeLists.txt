add_library(landfall_collective STATIC array.cpp footprint.cpp leader.cpp membership.cpp
            mismatch.cpp packing.cpp schedule.cpp shape.cpp slots.cpp step.cpp steps.cpp transfer.cpp)
target_link_libraries(landfall_collective PUBLIC landfall_transport landfall_vote)
