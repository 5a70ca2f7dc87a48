add_library(landfall_failure STATIC alarm.cpp control.cpp diagnosis.cpp failure_agreement.cpp inquiries.cpp
                                    node_lease.cpp overload.cpp verdict_sender.cpp vitals.cpp watchdog.cpp)
target_link_libraries(landfall_failure PUBLIC landfall_transport landfall_vote)
