add_library(landfall_transport STATIC udp/credit.cpp udp/egress.cpp udp/flow.cpp
            udp/inbox.cpp udp/ingress.cpp udp/pacer.cpp udp/landing.cpp udp/lane.cpp udp/links.cpp udp/origin.cpp udp/path.cpp
            udp/rank_endpoint.cpp udp/stream.cpp udp/udp_socket.cpp udp/wire.cpp)
target_link_libraries(landfall_transport PUBLIC landfall_shm PRIVATE PkgConfig::ISAL)
