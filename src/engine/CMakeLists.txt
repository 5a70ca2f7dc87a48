pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET hwloc>=2.8)
add_library(landfall_cores STATIC cores.cpp)
target_link_libraries(landfall_cores PUBLIC landfall_base PRIVATE PkgConfig::HWLOC)

add_library(landfall_lane STATIC held_threads.cpp lane.cpp)
target_link_libraries(landfall_lane PUBLIC landfall_rma landfall_rings)

add_executable(landfall-engine card_trial.cpp engine.cpp local_ranks.cpp main.cpp)
target_link_libraries(landfall-engine PRIVATE landfall_failure landfall_cores landfall_lane)
target_sources(landfall-engine PRIVATE status_service.cpp)
target_link_libraries(landfall-engine PRIVATE landfall_status landfall_cards)
# The library looks for it here, relative to itself.
set_target_properties(landfall-engine PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/landfall)
