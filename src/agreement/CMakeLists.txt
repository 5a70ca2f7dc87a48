add_library(landfall_agreement STATIC control.cpp links.cpp failure_detector.cpp names.cpp tally.cpp tree.cpp
                                    failure_agreement.cpp gossip.cpp watchdog.cpp)
target_link_libraries(landfall_agreement PUBLIC landfall_transport)
