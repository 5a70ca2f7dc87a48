#pragma once

#include "base/queue.hpp"
#include "cards.hpp"
#include "idle_talk.hpp"
#include "stage.hpp"
#include "transport/udp/egress.hpp"

namespace landfall::sim {

using Packet = std::vector<std::byte>;

/// A thread's UDP socket, with the datagrams that are still on their way to it.
class Socket {
 public:
  /// `on_arrival` hears when each datagram will come.
  Socket(std::uint64_t capacity, std::function<void(Time)> on_arrival)
      : capacity_(capacity), on_arrival_(std::move(on_arrival)) {}

  void post(Time arrival, Packet packet);
  /// The next datagram that has come and found room.
  std::optional<Packet> read(Time now);
  /// When read() next has something.
  Time readable_at() const;
  /// When what read() last gave had come.
  Time arrived() const { return arrived_; }
  std::uint64_t overflows() const { return overflows_; }

 private:
  struct Travelling {
    Time arrival;
    std::uint64_t serial;
    Packet packet;

    bool operator<(const Travelling& other) const {
      return arrival != other.arrival ? arrival > other.arrival : serial > other.serial;
    }
  };

  std::uint64_t capacity_;
  std::function<void(Time)> on_arrival_;
  std::vector<Travelling> travelling_;  ///< A heap.
  std::uint64_t serial_ = 0;
  Queue<Travelling> queue_;
  Time arrived_;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t overflows_ = 0;
};

/// What the socket of a lane or a rank holds.
inline std::uint64_t socket_bytes(const Scenario& scenario) {
  if (scenario.weather.queue_bytes != 0) return scenario.weather.queue_bytes;
  return std::max<std::uint64_t>(2 * scenario.credit_bytes, 212'992);
}

/// Carries datagrams through the scenario's weather and cuts.
class Network final : Actor {
 public:
  explicit Network(Stage& stage);

  void bind(int node, int thread, Socket& socket) { sockets_[node][thread] = &socket; }
  void bind_rank(int rank, Socket& socket) { rank_sockets_[rank] = &socket; }
  /// `from` is a node, also for a rank's socket.
  void send(int from, int thread, const Outgoing& datagram);
  void cut(const Fault& fault);
  const Cards& cards() const { return cards_; }
  /// A fabric has no path that drops only large packets.
  const Fault* find_fabric_cut(int from, int to) const;
  /// Tells the judges if a datagram that a lane gives to its rings needs a dead link.
  void watch_fabric(int from, const Outgoing& datagram);

  /// Stands in for the socket that reads the mark. So a node learns of it before the datagram.
  std::function<void(int node, std::size_t bytes)> on_mark;

  /// How many datagrams have found their socket full.
  std::uint64_t overflows() const;

  /// The longest time in which no lane or rank sent anything but acknowledgments and probes.
  Duration longest_lull() const { return longest_lull_; }

  /// The most votes that were sent to any one node, resends included.
  std::uint64_t most_tree_messages() const { return std::ranges::max(tree_messages_); }
  /// The most that one node has sent. They do not count as tree messages.
  std::uint64_t most_deposits() const { return std::ranges::max(deposits_); }

 private:
  struct Cut {
    Fault fault;
    Time until;
  };

  /// One direction of node 0's port.
  struct Port {
    std::uint64_t bytes = 0;
    Time busy_until;
  };

  /// A datagram in the queue of node 0's way out.
  struct Queued {
    Time leaves;
    int to;
    Socket* socket;
    Packet packet;
  };

  void act() override;
  const Fault* find_cut(int from, int to, std::size_t bytes, bool behind_port) const;
  void note_new_data(int thread, const Outgoing& datagram, Time arrival);
  void note_loss(const Fault* cut, Kind kind, bool is_idle);
  void deliver(Socket& socket, Time arrival, Packet packet);
  std::optional<Time> cross_uplink(int from, int to, std::size_t bytes);
  std::optional<Time> pass_shallow_ports(int from, int to, Time time, std::size_t bytes);
  bool overflows_port(Time arrival, std::size_t bytes) const;
  Time pass_port(Port& port, std::uint64_t rate, Time arrival, std::size_t bytes);
  void damage(Packet& packet);

  Stage& stage_;
  Cards cards_{stage_};
  std::vector<std::array<Socket*, kMaxLanes + 1>> sockets_;
  std::vector<Socket*> rank_sockets_;
  std::vector<Cut> cuts_;
  int lost_acks_ = 0;
  std::map<std::array<int, 3>, std::uint64_t> next_numbers_;  ///< By thread, sender and peer.
  IdleTalk idle_talk_;
  IdleTalk tellers_idle_talk_;
  Time last_piece_at_;
  Duration longest_lull_{};
  Port inward_;
  Port outward_;
  Queue<Queued> outward_queue_;
  std::array<Time, 2> uplink_busy_until_;  ///< By the half that sends.
  std::vector<Time> ways_out_;             ///< By node: until when its shallow port is busy.
  std::vector<Time> ways_in_;
  std::vector<std::uint64_t> tree_messages_;
  std::vector<std::uint64_t> deposits_;
};

}  // namespace landfall::sim
