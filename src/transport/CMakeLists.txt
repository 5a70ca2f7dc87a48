add_library(landfall_transport STATIC send_queue.cpp emulation/emulated_link.cpp
            shm/shm_transport.cpp udp/block_queue.cpp udp/connection.cpp udp/connection_probes.cpp
            udp/checksum.cpp
            udp/connection_turn.cpp udp/credit.cpp udp/egress.cpp udp/inbox.cpp udp/ingress.cpp
            udp/mtu_search.cpp udp/pacer.cpp udp/path.cpp udp/responder.cpp udp/step_traffic.cpp
            udp/udp_endpoint.cpp udp/udp_socket.cpp udp/wire.cpp
            udp/port_share.cpp udp/rail_balancer.cpp udp/routes.cpp udp/source_ports.cpp udp/speed_meter.cpp)
target_sources(landfall_transport PRIVATE udp/page_pipe.cpp)
target_link_libraries(landfall_transport PUBLIC landfall_shm PRIVATE PkgConfig::ISAL)
add_subdirectory(fabric)
