add_library(landfall_grid STATIC boxes.cpp stored_box.cpp)
target_link_libraries(landfall_grid PUBLIC landfall_collective)
