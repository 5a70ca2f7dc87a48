add_library(landfall_rma STATIC one_sided.cpp)
target_link_libraries(landfall_rma PUBLIC landfall_shm)
