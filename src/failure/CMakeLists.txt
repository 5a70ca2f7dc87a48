add_library(landfall_failure STATIC control.cpp failure_agreement.cpp failure_detector.cpp gossip.cpp
                                    watchdog.cpp)
target_link_libraries(landfall_failure PUBLIC landfall_transport landfall_vote)
