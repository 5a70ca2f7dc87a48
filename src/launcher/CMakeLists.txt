find_package(OpenSSL 3 REQUIRED)
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

# The part that owns no socket, process or clock, which the simulator runs too.
add_library(landfall_attempts STATIC
  layout.cpp run_id.cpp
  restart/attempt_agreement.cpp restart/attempt_watch.cpp restart/dead_links.cpp restart/fallback.cpp
  restart/job_pace.cpp restart/launcher_state.cpp restart/leaving.cpp restart/ledger.cpp
  restart/link_survey.cpp restart/old_ranks.cpp restart/ownership.cpp restart/planner.cpp
  restart/planning.cpp restart/restart_budget.cpp restart/roll.cpp restart/roster.cpp
  restart/run_ties.cpp restart/status.cpp restart/trace_keeper.cpp restart/vote_keeper.cpp)
target_link_libraries(landfall_attempts PUBLIC landfall_bootstrap
                                          PRIVATE nlohmann_json::nlohmann_json)

add_library(landfall_launcher STATIC
  gather_service.cpp keeper.cpp launch.cpp outcome.cpp process_table.cpp spawn.cpp
  bulletins.cpp leftovers.cpp programs.cpp run_marks.cpp supervisor.cpp
  supervisor_ending.cpp supervisor_watch.cpp
  rendezvous/tls_connection.cpp rendezvous/endpoint.cpp rendezvous/event_loop.cpp rendezvous/guest.cpp
  rendezvous/detours.cpp rendezvous/switchboard.cpp
  rendezvous/host.cpp rendezvous/hub.cpp rendezvous/key_exchange.cpp rendezvous/tls.cpp
  restart/attempt_line.cpp restart/checkpoint_service.cpp restart/folder_keeper.cpp
  restart/echo_sockets.cpp restart/mesh.cpp restart/piece_sender.cpp restart/restarter.cpp
  restart/data_probe.cpp restart/fence.cpp restart/handover.cpp restart/standard_input.cpp
  restart/kept_note.cpp restart/legacy.cpp restart/mesh_directory.cpp restart/notices.cpp)
target_include_directories(landfall_launcher SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
target_link_libraries(landfall_launcher PUBLIC landfall_attempts
                                        PRIVATE landfall_disk landfall_shm OpenSSL::SSL PkgConfig::ISAL PkgConfig::SODIUM)
add_subdirectory(pmi)

# One command that starts the launchers of many machines.
add_library(landfall_hosts STATIC
  hosts/carrier.cpp hosts/deputy.cpp hosts/endings.cpp hosts/head.cpp hosts/host_list.cpp
  hosts/pipes.cpp hosts/protocol.cpp hosts/shared_input.cpp hosts/slurm.cpp)
target_link_libraries(landfall_hosts PUBLIC landfall_launcher PRIVATE nlohmann_json::nlohmann_json PkgConfig::SODIUM util)
