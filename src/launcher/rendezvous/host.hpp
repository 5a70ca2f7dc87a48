#pragma once

#include <list>
#include <optional>

#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/hub.hpp"
#include "launcher/rendezvous/line_pulse.hpp"
#include "launcher/rendezvous/switchboard.hpp"

namespace landfall {

/// Node 0's end of the rendezvous: the Hub, and a connection to each guest.
class Host final : public Rendezvous {
 public:
  /// Without a meeting this is the job's only launcher, and opens no port.
  Host(const Party& party, const std::optional<Meeting>& meeting, EventLoop& loop);
  ~Host() override;

  Time deadline() const override;
  std::vector<Fields> advance(Time now) override;
  void excuse(Duration pause) override;
  void send(const Fields& fields) override;
  bool agree_on_success(Time now) override;
  std::optional<int> unreachable_node() const override;
  std::optional<int> silent_node(Duration limit) const override;
  void finish() override;

 private:
  struct Caller {
    TlsConnection connection;
    std::optional<int> node{};  ///< Once it has been admitted.
    bool is_replaced = false;   ///< By a newer call of its node.
    std::string ticket{};
    LinePulse pulse{};
  };

  /// Returns whether to keep the connection.
  bool serve(Caller& caller, Time now);
  /// Before the start. Its node may join again.
  void forget(Caller& caller);
  bool admit(Caller& caller, const Fields& join, Time now);
  bool take_back(Caller& caller, const std::string& ticket, const std::string& answers);
  /// Gives up on the guests that are lost, once nobody else is still at work.
  void await_lost_guests(Time now);
  void broadcast();

  Party party_;
  RunId run_;
  Detours detours_;
  Hub hub_;
  EventLoop& loop_;
  std::optional<Switchboard> switchboard_;
  std::list<Caller> callers_;
  std::string route_;
  std::string tag_ = draw_ticket();
  std::vector<Fields> own_messages_;
  std::map<std::string, int> tickets_;
  std::map<int, std::string> losses_;  ///< How each node's last connection ended.
  std::optional<Fields> verdict_;      ///< For guests that return.
  std::optional<Fields> closing_;
  std::uint64_t answers_ = 0;
  Fields last_answer_;
  std::map<int, Time> absent_;  ///< With the time from which a gather gives each up.
  std::set<int> informed_;      ///< Of the success.
  Time give_up_at_ = kNever;
  Time next_pulse_ = kNever;
  Time leave_at_ = kNever;
};

}  // namespace landfall
