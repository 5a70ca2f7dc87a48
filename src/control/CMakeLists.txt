add_library(landfall_control STATIC control.cpp links.cpp liveness.cpp names.cpp tally.cpp tree.cpp
                                    verdict.cpp)
target_link_libraries(landfall_control PUBLIC landfall_transport)
