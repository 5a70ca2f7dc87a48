add_library(landfall_collective STATIC array.cpp block_list.cpp box.cpp driver.cpp footprint.cpp leader.cpp
            lent_pages.cpp membership.cpp mismatch.cpp packing.cpp rank_mover.cpp schedule.cpp shape.cpp
            slots.cpp step.cpp steps.cpp transfer.cpp)
target_sources(landfall_collective PRIVATE block_buffer.cpp kept_schedules.cpp sources.cpp)
target_link_libraries(landfall_collective PUBLIC landfall_rma landfall_transport landfall_vote)
