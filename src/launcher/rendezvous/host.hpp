#pragma once

#include <list>
#include <optional>

#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/hub.hpp"
#include "launcher/rendezvous/tls_connection.hpp"

namespace landfall {

/// Node 0's end of the rendezvous: the Hub, and a connection to each guest.
class Host final : public Rendezvous {
 public:
  /// Without a meeting this is the job's only launcher, and opens no port.
  Host(const Party& party, const std::optional<Meeting>& meeting, EventLoop& loop);

  Time deadline() const override;
  std::vector<Fields> advance(Time now) override;
  void send(const Fields& fields) override;
  void finish() override;

 private:
  struct Caller {
    TlsConnection connection;
    std::optional<int> node{};  ///< Once it has been admitted.
  };

  /// Returns whether to keep the connection.
  bool serve(Caller& caller, Time now);
  bool admit(Caller& caller, const Fields& join, Time now);
  void broadcast();

  Hub hub_;
  EventLoop& loop_;
  std::optional<Switchboard> switchboard_;
  std::list<Caller> callers_;
  std::string route_;
  std::vector<Fields> own_messages_;
};

}  // namespace landfall
