add_library(landfall_settings STATIC control_groups.cpp interface.cpp interface_choice.cpp
                                     memory.cpp profiles.cpp settings.cpp spelling.cpp units.cpp)
target_link_libraries(landfall_settings PUBLIC landfall_base)
