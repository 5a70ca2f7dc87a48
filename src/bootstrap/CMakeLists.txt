add_library(landfall_bootstrap STATIC board.cpp detect.cpp fields.cpp launcher_bootstrap.cpp)
target_link_libraries(landfall_bootstrap PUBLIC landfall_settings)
