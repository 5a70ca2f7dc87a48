#pragma once

#include <map>
#include <optional>

#include "launcher/rendezvous/connection.hpp"
#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/hub.hpp"

namespace landfall {

/// Node 0's end of the rendezvous: the Hub, and a connection to each guest.
class Host final : public Rendezvous {
 public:
  /// Without a meeting this is the job's only launcher, and opens no port.
  Host(const Party& party, const std::optional<Meeting>& meeting);

  int fd() const override { return poller_.fd(); }
  Time deadline() const override;
  std::vector<Fields> advance(Time now) override;
  void send(const Fields& fields) override;
  void finish() override;

 private:
  struct Caller {
    Connection connection;
    Time since;
    std::optional<int> node{};  ///< Once it has been admitted.
  };

  void accept_callers(Time now);
  bool drop_oldest_stranger(std::size_t keep);
  /// Returns whether to keep the connection.
  bool serve(Caller& caller, Time now);
  bool admit(Caller& caller, const Fields& join, Time now);
  void broadcast();

  Hub hub_;
  std::string token_;
  Poller poller_;
  Fd listener_;
  std::map<int, Caller> callers_;  ///< By descriptor.
  std::size_t most_strangers_;
  std::string route_;
  std::vector<Fields> own_messages_;
};

}  // namespace landfall
