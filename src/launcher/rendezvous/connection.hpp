#pragma once

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/rendezvous/secure_channel.hpp"

namespace landfall {

/// Many sockets behind one descriptor. A socket is reported once for each change, and leaves the
/// set when it is closed.
class Poller {
 public:
  Poller();

  int fd() const { return fd_.get(); }
  /// Reports `socket` again if it is ready already, so this also asks for another turn.
  void watch(int socket);
  std::vector<int> changed();

 private:
  Fd fd_;
};

/// A SecureChannel on a TCP socket.
class Connection {
 public:
  Connection(Fd socket, SecureChannel::Role role, std::string_view token, Poller& poller);

  /// Reads and writes what it can without blocking, and returns the messages that came.
  std::vector<Fields> advance();
  void send(const Fields& fields);
  /// Waits until the other side has acknowledged all that was sent, but not beyond `deadline`.
  void drain(Time deadline);

  int fd() const { return socket_.get(); }
  const SecureChannel& channel() const { return channel_; }
  /// Whether any byte has come from the other side.
  bool answered() const { return answered_; }
  /// Why the connection has ended. Empty while it lasts.
  const std::string& ending() const { return ending_; }

 private:
  void write_some();

  Fd socket_;
  SecureChannel channel_;
  Poller& poller_;
  bool answered_ = false;
  std::string write_error_;
  std::string ending_;
};

/// How long a launcher that exits waits for its last messages to go out.
inline constexpr Duration kDrainTime = std::chrono::seconds(2);

}  // namespace landfall
