add_library(landfall_status STATIC causes.cpp finding.cpp links.cpp local_socket.cpp processor.cpp
                                   report.cpp sampler.cpp self_check.cpp slow_links.cpp
                                   slow_machines.cpp survey.cpp waits.cpp)
target_link_libraries(landfall_status PUBLIC landfall_shm PRIVATE PkgConfig::SODIUM)
