add_library(landfall_transport STATIC send_queue.cpp shm/shm_transport.cpp udp/credit.cpp
            udp/egress.cpp udp/flow.cpp udp/inbox.cpp udp/ingress.cpp udp/lane_endpoint.cpp
            udp/links.cpp udp/pacer.cpp udp/path.cpp udp/rank_endpoint.cpp udp/stream.cpp
            udp/udp_socket.cpp udp/wire.cpp)
target_link_libraries(landfall_transport PUBLIC landfall_shm PRIVATE PkgConfig::ISAL)
