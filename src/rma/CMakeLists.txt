add_library(landfall_rma STATIC errand_queue.cpp errand_runner.cpp landing.cpp one_sided.cpp
            order_reader.cpp order_writer.cpp ordinary_blocks.cpp ordinary_memory.cpp origin.cpp
            sending_trials.cpp)
target_link_libraries(landfall_rma PUBLIC landfall_shm landfall_vote)
