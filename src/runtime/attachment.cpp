#include "runtime/attachment.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>

#include "base/clock.hpp"
#include "base/patience.hpp"
#include "runtime/engine_start.hpp"
#include "runtime/fabric_start.hpp"
#include "runtime/on_all_ranks.hpp"
#include "runtime/port_range.hpp"
#include "runtime/rail_choice.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

constexpr Duration kTurn = std::chrono::milliseconds(5);

/// Hands the engine this rank's descriptors. Returns the connection.
Fd greet_engine(std::uint64_t listener, Place place, Memory& memory, Time deadline) {
  const Fd self = own_pidfd();
  std::vector<int> fds = {memory.file().get()};
  if (self) fds.push_back(self.get());
  // The rank does not keep it, or a forked child could write to its parent.
  const Fd ordinary = ProcessMemory::open_own();
  if (!ordinary) memory.set_process_memory_error(errno);
  if (ordinary) fds.push_back(ordinary.get());
  const std::string text = std::to_string(place.local) + (ordinary ? kWithProcessMemory : "");
  for (;;) {
    // The engine serves one connection at a time, so one that must wait makes way for the others.
    Fd connection = connect_locally(LocalName(listener));
    checked(connection.get(), "reach this node's engine");
    const int error = send_parcel(connection, text, fds, clock_now() + kTurn);
    if (error != ETOOMANYREFS || clock_now() > deadline) return connection;
  }
}

void connect(Attachment& attachment, std::uint64_t listener, Place place, Duration patience,
             Duration patience_with_neighbours) {
  const Time deadline = clock_now() + patience;
  const Fd connection = greet_engine(listener, place, *attachment.memory, deadline);
  Duration first = std::min(patience, patience_with_neighbours);
  patience -= first;
  if (!wait_readable_while_awake(connection, first)) shutdown(connection.get(), SHUT_WR);
  patience += first;
  const auto receive = [&] {
    wait_readable_while_awake(connection, patience);
    Parcel parcel = receive_parcel(connection, clock_now() + patience);
    if (!parcel.fds.empty()) return parcel;
    throw Error(Code::startup,
                parcel.text.empty() ? fmt::format("the engine of node {} did not start{}",
                                                  place.node, address_limit_hint())
                                    : parcel.text,
                0, -1, place.node);
  };
  Parcel answer = receive();
  attachment.segment = std::make_unique<Segment>(answer.fds[0]);
  attachment.memory->open_to_node(*attachment.segment);
  attachment.engine = std::move(answer.fds[1]);
  attachment.kill_switch = std::move(answer.fds[2]);
  if (place.local == 0) attachment.bulletin = std::move(answer.fds[3]);
  answer.fds.clear();
  attachment.doorbells = std::make_unique<Doorbells>(attachment.segment->status(), listener,
                                                     attachment.segment->config().job.key);
  attachment.doorbells->listen_as_rank(place.local);
  for (int mapped = 0; mapped < attachment.segment->config().local_ranks;) {
    for (const Fd& file : receive().fds) {
      attachment.memory->add_neighbour(file);
      ++mapped;
    }
  }
}

}  // namespace

Attachment attach(Bootstrap& bootstrap, Settings settings, const HeapRequest& heap,
                  const std::function<void(std::uint64_t)>& prepare) {
  checked(sodium_init(), "start libsodium");
  const Topology topology = discover_topology(bootstrap, settings, heap);
  const Place place = topology.places[bootstrap.rank()];

  Attachment attachment;
  if (settings.port != 0) {
    attachment.first_port = take_ports(settings.port + topology.taken_ports, topology.ports());
    settings.port = job_port(settings, *attachment.first_port - settings.port);
  }
  const RailChoice choice = choose_rails(bootstrap, settings, topology);

  std::optional<EngineStart> engine;
  const std::vector<std::string> bound = on_all_ranks(bootstrap, topology, [&] {
    if (place.local == 0) engine.emplace(settings, topology, choice.rails, place.node);
    prepare(choice.job_id);
    attachment.memory = std::make_unique<Memory>(topology.heap_bytes, place.local);
    attachment.memory->start_heap(topology.sparse_bytes, topology.reserved_bytes);
    BoundRails mine = bind_rank_socket(settings, topology, choice.rails, place.node);
    attachment.sockets = std::move(mine.sockets);
    return to_answer(mine.port) + (engine ? to_answer(engine->announcement()) : "");
  });
  const auto nodes = read_leaders<Announcement>(bound, topology);
  check_transports(nodes);
  std::vector<std::uint16_t> rank_ports;
  for (const std::string& answer : bound) {
    Bytes bytes = std::as_bytes(std::span(answer));
    rank_ports.push_back(take<std::uint16_t>(bytes).value());
  }
  const std::vector<std::string> cards = on_all_ranks(bootstrap, topology, [&] {
    // Closing the listener tells the node's other ranks that an engine has not started.
    if (auto starting = std::exchange(engine, std::nullopt)) starting->spawn(nodes, rank_ports);
    connect(attachment, nodes[place.node].listener, place, settings.startup_timeout,
            join_limit(settings, nodes) / 2);
    return place.local == 0 ? describe_cards(*attachment.segment) : std::string();
  });
  if (nodes[0].uses_fabric)
    learn_cards(cards, topology.leaders, *attachment.segment, place.local == 0);
  bootstrap.joined();
  for (const LocalRank& neighbour : attachment.segment->ranks())
    attachment.neighbours.emplace_back(Fd(), neighbour.queues->pid);
  attachment.home = HomeCore(attachment.segment->config().cpu_order, topology.machine_rank,
                             topology.machine_ranks);
  return attachment;
}

}  // namespace landfall
