#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/event_loop.hpp"

namespace landfall {

/// Messages to and from another launcher with the same token and run id, over TLS. No call but
/// drain() waits.
class TlsConnection {
 public:
  class Socket;
  enum class Fault { none, refused, hung_up, not_landfall, wrong_token, other_run, other };

  explicit TlsConnection(std::shared_ptr<Socket> secured);
  TlsConnection(TlsConnection&&) noexcept = default;
  TlsConnection& operator=(TlsConnection other) noexcept;
  ~TlsConnection();

  /// What is sent during the handshake goes out after it.
  void send(const Fields& fields);
  std::vector<Fields> take_messages();
  /// Waits until the other side has acknowledged all that was sent, but not beyond `deadline`.
  void drain(EventLoop& loop, Time deadline);
  bool is_drained() const;
  /// Ends the connection once the other machine has acknowledged nothing for this long, even with
  /// nothing to send. Keeps firewalls from forgetting it. Does nothing until it is connected.
  void watch_while_idle(Duration limit);
  /// Whether the other machine has just acknowledged something, as it does for a stopped process
  /// too.
  bool is_answered() const;
  /// Whether the other machine has taken the call and answers, but its process does not. Each new
  /// call would stay in a stopped process's listen queue, and a full one answers nothing.
  bool is_on_hold() const;

  /// Ends it with a reset, which the other side does not take for the end of this process.
  void abandon();
  /// Closes it, with this as its ending().
  void give_up(std::string reason);

  /// When the call went to its latest address.
  Time dialed_at() const;
  /// Whether the other machine has taken the call.
  bool is_connected() const;
  /// Whether TCP is sending again what has gone unacknowledged, and so backs off.
  bool is_stalled() const;
  /// For how long nothing has come from the other machine. Once the connection is watched while
  /// idle, a machine that lives answers every second.
  Duration silence() const;
  /// Whether an answer of the other machine is missing, so that another card is worth a try.
  bool is_overdue() const;
  /// Whether the other side has shown that it knows the token, and has this run id.
  bool authenticated() const;
  Fault fault() const;
  /// Why the connection has ended. Empty while it lasts.
  const std::string& ending() const;
  // These are known once it is connected.
  IpAddress own_address() const;
  IpAddress peer_address() const;
  /// This end's address as text, or nothing if that is loopback.
  std::string route() const;

 private:
  std::shared_ptr<Socket> socket_;
};

/// What to tell the user if a call to node 0 found something that will never answer it.
std::optional<std::string> describe_stranger(TlsConnection::Fault fault, const TcpEndpoint& node_0);

/// How long a launcher that exits waits for its last messages to go out.
inline constexpr Duration kDrainTime = std::chrono::seconds(2);

}  // namespace landfall
