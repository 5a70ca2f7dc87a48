add_library(landfall_launcher STATIC
  gather_service.cpp keeper.cpp launch.cpp layout.cpp outcome.cpp process_table.cpp spawn.cpp
  supervisor.cpp
  rendezvous/connection.cpp rendezvous/endpoint.cpp rendezvous/guest.cpp rendezvous/host.cpp
  rendezvous/hub.cpp rendezvous/secure_channel.cpp)
target_link_libraries(landfall_launcher PUBLIC landfall_bootstrap PkgConfig::SODIUM)
