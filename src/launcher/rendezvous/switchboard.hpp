#pragma once

#include <set>

#include "launcher/rendezvous/tls_connection.hpp"

namespace landfall {

/// Makes the connections of one launcher, and must outlive them.
class Switchboard {
 public:
  Switchboard(EventLoop& loop, std::string_view token, Badge own);
  Switchboard(const Switchboard&) = delete;
  Switchboard& operator=(const Switchboard&) = delete;
  ~Switchboard();

  /// `seeks` is as in Badge.
  TlsConnection call(const SocketAddress& address, std::uint64_t seeks = 0);
  /// Looks the host up afresh, without waiting. If that is slow, the last answer serves. Always for
  /// the same endpoint, and one call at a time.
  TlsConnection call(const TcpEndpoint& endpoint);
  /// Begins a look-up of that endpoint, and gives the last one's answer.
  std::set<IpAddress> look_up(const TcpEndpoint& endpoint);

  /// `node` is for the error. Of those who have not shown the token, the oldest are dropped.
  void listen(const TcpEndpoint& endpoint, int node, int expected_callers,
              const Detours& detours = {});
  /// A launcher of this run has gone. A caller with another token may then be its machine's next
  /// one, and is told to try again: to fail would put that machine's loop ahead of the others.
  void show_vacancy(bool has_vacancy);
  void show_stage(Badge::Stage stage, std::uint64_t serial = 0);
  void stop_listening();
  /// The callers who have been authenticated since the last time.
  std::vector<TlsConnection> take_callers();
  /// The launchers of other runs that were turned away since the last time, whichever side called.
  std::vector<Badge> take_outsiders();

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace landfall
