#pragma once

#include <memory>
#include <unordered_map>

#include "base/recent.hpp"
#include "transport/udp/backlog.hpp"
#include "transport/udp/ingress.hpp"
#include "transport/udp/links.hpp"
#include "transport/udp/stream.hpp"
#include "transport/udp/transit.hpp"

namespace landfall {

/// The protocol of a rank's own socket, which carries its blocks and votes. It owns no socket,
/// thread or clock.
///
/// A driver repeats: begin(), receive() for each datagram that has come, any calls of Transport,
/// finish(), and then it sends and clears egress().
class RankEndpoint final : public Transport {
 public:
  /// Takes a message from a rank. False if it is malformed.
  using Receiver = std::function<bool(Bytes message)>;

  RankEndpoint(const Node& node, int local, const Uplink& uplink, Receiver receiver,
               std::uint64_t first_number = 0);

  void open(WindowId id, Window& window) override;
  void write(WindowId id, const Write& block) override;
  void assume_open(WindowId id) override;
  void close(WindowId id) override;
  void send(int rank, Bytes message) override { links_.send(rank, message, now_); }

  void begin(Time now);
  /// `waited` is how long the datagram lay in the socket.
  void receive(Bytes bytes, Duration waited = {});
  /// True if the pass found work, so that another should follow at once.
  bool finish();

  Egress& egress() { return egress_; }
  Time deadline() const { return std::min({next_poll_, links_.deadline(), egress_.deadline()}); }
  bool has_windows() const { return !windows_.empty(); }
  PathSilence longest_silence() const;

 private:
  struct OpenWindow {
    Window* window = nullptr;
    bool all_open = false;
    std::map<int, Stream> streams;
  };

  void receive_early(const Datagram& datagram, Time arrived);
  void deliver(OpenWindow& open, const Datagram& datagram, Time arrived);
  Stream& stream(WindowId id, OpenWindow& open, int peer);
  void attend(Stream& stream);
  void grant();
  bool send_trains();
  void poll_streams();
  void estimate_transit();

  const JobMap& job_;
  int rank_;
  Counts& counts_;
  QueueMeter queue_meter_;
  Receiver receiver_;
  Egress egress_;
  Ingress ingress_;
  Links links_;
  Bottleneck uplink_;
  StreamParts parts_;
  std::unordered_map<int, Route> routes_;  ///< By node.
  std::map<WindowId, OpenWindow> windows_;
  Recent<WindowId, 64> closed_;
  Backlog backlog_;
  Transit transit_;
  std::uint64_t in_transit_ = 0;

  Queue<Stream*> rotation_;     ///< Those with something to send, in the order of their turns.
  Queue<Stream*> grant_queue_;  ///< Those whose peers want more credit.
  Time now_;
  Time next_poll_ = kNever;
  bool received_ = false;
  bool worked_ = false;
};

}  // namespace landfall
