add_library(landfall_agreement STATIC control.cpp failure_detector.cpp names.cpp tally.cpp vote_log.cpp
                                    failure_agreement.cpp gossip.cpp watchdog.cpp)
target_link_libraries(landfall_agreement PUBLIC landfall_transport)
