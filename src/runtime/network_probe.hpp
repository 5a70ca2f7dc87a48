#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "base/fd.hpp"
#include "runtime/networks.hpp"

namespace landfall {

/// Finds by UDP echoes which networks join a job's nodes. The nodes form a ring, and each asks only
/// its two neighbours: on one subnet, two that reach a third reach each other.
///
/// A thread answers the neighbours until the probe is destroyed, since its owner has to wait in a
/// gather meanwhile.
class NetworkProbe {
 public:
  /// The networks on which the previous node has answered, and those of the next.
  using Answers = std::array<NetworkSet, 2>;

  /// `ports` are those of every node's socket. Only datagrams with `job_id` are answered.
  NetworkProbe(Fd socket, const std::vector<Network>& networks, int node,
               const std::vector<std::uint16_t>& ports, std::uint64_t job_id);
  NetworkProbe(const NetworkProbe&) = delete;
  NetworkProbe& operator=(const NetworkProbe&) = delete;
  ~NetworkProbe();

  /// Waits until both neighbours have answered on all networks, or have had their time.
  Answers await() { return awaited_.get(); }

  /// The networks that close the ring, given every node's answers. A link counts if either of its
  /// ends has heard an echo, so a node that was paused makes up for its neighbours' failures.
  static NetworkSet joining(const std::vector<Answers>& answers);

 private:
  struct Way {
    IpAddress from;
    SocketAddress to;
    int card = 0;  ///< See card_towards().
  };
  struct Neighbour {
    std::vector<Way> ways;  ///< By network.
    int questions = 0;
    int answered_questions = 0;  ///< On any network.
    int last_answered = -1;
  };
  struct Datagram;
  using Worth = std::pair<int, int>;  ///< Speed and MTU.

  void run();
  bool is_settled(int side) const;
  void ask(int side);
  void receive();
  void send(const Way& way, Datagram datagram) const;

  Fd socket_;
  std::uint64_t job_id_;
  std::array<Neighbour, 2> neighbours_;
  std::vector<Worth> worths_;  ///< By network.
  Answers answers_;
  std::promise<Answers> result_;
  std::future<Answers> awaited_ = result_.get_future();
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace landfall
