add_library(landfall_grid STATIC boxes.cpp claims.cpp halo_exchange.cpp halo_links.cpp
                                 halos.cpp scattered_block.cpp stored_box.cpp)
target_link_libraries(landfall_grid PUBLIC landfall_collective)
