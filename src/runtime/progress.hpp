#pragma once

#include "collective/steps.hpp"
#include "grid/halos.hpp"
#include "rma/one_sided.hpp"
#include "transport/udp/udp_endpoint.hpp"

namespace landfall {

/// All the protocol of one rank. It owns no socket, thread or clock: a waiting caller, the progress
/// thread or the simulator runs its passes, one at a time.
class Progress {
 public:
  struct Config {
    Uplink uplink;
    std::uint64_t streaming_bytes = 0;  ///< See StepParts.
    std::function<void(const std::string&)> log;
    std::uint64_t first_number = 0;   ///< The same throughout the job.
    std::uint64_t staging_bytes = 0;  ///< See OneSided.
  };

  Progress(const Node& node, int local, NodeMemory& memory, Config config);

  OneSided& one_sided() { return one_sided_; }
  Steps& steps() { return steps_; }
  Halos& halos() { return halos_; }

  /// One pass. True if it found work, so that another should follow at once. Otherwise the rank may
  /// sleep until deadline(), its bell or, if needs_socket(), a datagram.
  template <class Socket>
  bool poll(Time now, Socket& socket) {
    const bool goes_on = begin(now);
    for (int reads = 0; reads_socket() && reads < kMostReads; ++reads) {
      for (const auto& [bytes, waited] : socket.receive(now)) receive(bytes, waited);
      has_unread_ = socket.may_have_more();
      if (!has_unread_) break;
    }
    if (!goes_on) return has_unread_;
    const bool worked = advance();
    socket.send(pending());
    return finish() || worked || has_unread_;
  }

  // The parts of a pass, in order.
  /// False if there is no need for the parts after receive().
  bool begin(Time now);
  bool reads_socket() const { return reads_socket_; }
  void receive(Bytes bytes, Duration waited);
  bool advance();
  std::span<const Outgoing> pending();
  /// Copies within the node, while what was just sent is on its way.
  bool finish();

  bool is_active() const { return has_work() && !node_.has_halted(); }
  bool needs_socket() const { return awaits_datagrams() && !node_.has_halted(); }
  /// Whether even a rank in no step should wake for a datagram, since a peer may lack its vote.
  bool awaits_answer() const { return endpoint_.awaits_answer() && !node_.has_halted(); }
  /// The next pass reads the socket, whether or not anything is due.
  void expect_datagram() { has_unread_ = true; }
  /// Whether the rank has lately had to resend, so that a lost vote is likely too.
  bool is_lossy() const { return endpoint_.is_lossy(); }
  bool is_link_bound() const { return endpoint_.is_link_bound(); }
  Time deadline() const;
  /// For a rank in no step: the same, but without acknowledging votes and asking after its own.
  Time urgent_deadline() {
    return endpoint_.open_regions() > halos_.open_regions() ? deadline()
                                                            : endpoint_.egress().deadline();
  }

 private:
  /// Each takes up to four trains. A rank alternates reading and sending.
  static constexpr int kMostReads = 2;

  bool has_work() const {
    return steps_.is_active() || halos_.is_active() || orders_.has_backlog();
  }
  bool awaits_datagrams() const { return steps_.needs_socket() || halos_.needs_socket(); }
  void tend();

  const Node& node_;
  RankQueues& queues_;
  Config config_;
  OneSided one_sided_;
  OrderWriter orders_;
  UdpEndpoint endpoint_;
  Steps steps_;
  Halos halos_;
  Time now_;
  Time next_tending_;
  std::ptrdiff_t votes_sent_ = 0;  ///< In the last pass. The next follows at once, and times them.
  bool has_halted_ = false;
  bool reads_socket_ = false;
  bool has_unread_ = false;  ///< A rank that slept on them would seem overloaded.
};

}  // namespace landfall
