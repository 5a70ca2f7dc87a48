# A rank's protocol, which the simulator runs too.
add_library(landfall_progress STATIC progress.cpp)
target_link_libraries(landfall_progress PUBLIC landfall_failure landfall_grid landfall_rma)

add_library(landfall_runtime STATIC attachment.cpp topology.cpp progress_thread.cpp engine_start.cpp memory.cpp
                                    rank_driver.cpp refusals.cpp session.cpp timeline.cpp timeline_file.cpp)
target_sources(landfall_runtime PRIVATE arena.cpp backing.cpp census.cpp copy_thread.cpp heap_size.cpp)
target_sources(landfall_runtime PRIVATE huge_pages.cpp page_map.cpp)
target_sources(landfall_runtime PRIVATE fabric_start.cpp network_probe.cpp networks.cpp rail_choice.cpp)
target_sources(landfall_runtime PRIVATE in_forked_child.cpp last_thread.cpp ordinary_pages.cpp shared_pages.cpp thread_stacks.cpp)
target_link_libraries(landfall_runtime PUBLIC landfall_progress landfall_settings landfall_status
                                       PRIVATE PkgConfig::SODIUM ${CMAKE_DL_LIBS})
target_sources(landfall_runtime PRIVATE port_range.cpp)
