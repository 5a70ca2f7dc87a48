#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "transport/udp/arrival_clock.hpp"
#include "transport/udp/egress.hpp"
#include "transport/udp/page_pipe.hpp"
#include "transport/udp/source_ports.hpp"

namespace landfall {

/// The socket of a rank, a lane or a control thread. It hands the kernel runs of equal datagrams as
/// trains, and takes them so.
class UdpSocket {
 public:
  struct Received {
    Bytes bytes;
    Duration waited;  ///< In the socket.
  };

  /// Datagrams that the kernel has not taken. ENOBUFS means that the card's queue was full.
  struct Refused {
    std::span<const Outgoing> datagrams;
    int error;
  };

  UdpSocket(RailSockets sockets, const EngineConfig& config, int thread, NodeStatus& status,
            Counts& counts);
  /// Only to send from, to the peers of `thread`. Another thread may be using this one.
  UdpSocket copy_for(int thread, Counts& counts) const {
    return {ports_.copy(), config_, thread, status_, counts};
  }

  /// To wait on for arrivals.
  int fd() const { return ports_.any_listening(); }
  void release_port() { ports_.release(); }
  void close_in_child() const { ports_.close_in_child(); }

  /// What the kernel refuses is lost, as on any network, and the protocol sends it again. The
  /// error is noted on its Link.
  void send(std::span<const Outgoing> datagrams);
  /// Until the next call, payloads that lie in `buffers` may leave by reference. See PagePipe.
  void refer_to(std::span<const Bytes> buffers) { pipe_.refer_to(buffers); }
  /// Parts of what the last send() was given.
  std::span<const Refused> refused() const { return refused_; }
  /// What has arrived, without waiting. Valid until the next call.
  ///
  /// A pass dates an arrival by its own start, less `waited`. If it has lost its core since, that
  /// is too early, and all later trains would seem queued. So with several rails, waits are counted
  /// up to when the `pass_began`, and may be negative.
  std::span<const Received> receive(Time pass_began = {});
  /// While this is set, a long train makes the next receive() take only one. Each is then served
  /// from the same room, which stays in the core's own cache.
  void take_long_trains_singly(bool singly) { takes_singly_ = singly; }
  /// By the last receive().
  int trains_read() const { return trains_read_; }
  /// Whether the last receive() may have left more in the socket.
  bool may_have_more() const { return may_have_more_; }
  /// Where receive() puts trains. They are still in the core's cache once those have been served,
  /// which makes them the best place to build the trains that leave.
  std::span<TrainRoom> rooms() { return {rooms_.get(), arrivals_.size()}; }

 private:
  struct Train {
    std::span<const Outgoing> datagrams;
    std::size_t first_part = 0;
    int node = 0;
    std::uint16_t segment = 0;
    bool confirms = false;  ///< It tells the kernel that its neighbour is alive.
    SocketAddress address;
    bool is_cut = false;  ///< It asks for segmentation, which the kernel may refuse.
    alignas(cmsghdr)
        std::array<char, CMSG_SPACE(sizeof segment) + CMSG_SPACE(sizeof(in6_pktinfo))> control = {};
  };

  struct Inlet {
    alignas(cmsghdr)
        std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
    iovec part;
  };

  UdpSocket(SourcePorts ports, const EngineConfig& config, int thread, NodeStatus& status,
            Counts& counts);

  /// Fills `arrivals_` from the rails in turn, and returns how many.
  std::size_t read_trains(std::size_t most);
  void send_now(std::span<const Outgoing> datagrams);
  void forget_trains();
  void add_parts(const Outgoing& datagram, std::size_t padding);
  void add_copy(const Outgoing& datagram, std::size_t padding);
  void add_train(std::span<const Outgoing> datagrams, bool may_cut);
  void send_trains(Route route);
  bool await_room(int source, const Train& train);
  /// Empties the queue of errors, and says whether it held any from ICMP. This must follow every
  /// call that fails, since poll() does not sleep while one is queued.
  bool read_icmp_errors(int source);
  void on_too_large(const IpAddress& ip, int path_mtu);
  void on_refusal(const Train& train, int error);
  bool on_misfit(const Train& train, int error, Time now);
  Link& link(int node, int rail) const { return status_.links[node].rails[rail]; }

  SourcePorts ports_;
  const EngineConfig& config_;
  int thread_;
  NodeStatus& status_;
  MtuSearch mtus_;
  Counts& counts_;
  ArrivalClock clock_;
  int next_rail_ = 0;  ///< To read.
  int trains_read_ = 0;
  bool may_have_more_ = false;
  bool takes_singly_ = false;
  bool had_long_train_ = false;
  std::size_t longest_train_ = kTrainDatagrams;

  PagePipe pipe_;
  std::vector<Train> trains_;
  std::vector<Header> headers_;  ///< Sealed.
  std::vector<iovec> parts_;
  std::vector<mmsghdr> messages_;
  std::vector<std::span<const Outgoing>> to_send_singly_;
  std::vector<Route> full_routes_;  ///< This send() has waited for them in vain.
  std::vector<Refused> refused_;

  std::unique_ptr<std::byte[]> outlet_;  ///< The trains of one send that are built in one piece.
  std::size_t outlet_used_ = 0;

  std::unique_ptr<TrainRoom[]> rooms_;
  std::unique_ptr<Inlet[]> inlets_;
  std::vector<mmsghdr> arrivals_;
  std::vector<Received> received_;
};

}  // namespace landfall
