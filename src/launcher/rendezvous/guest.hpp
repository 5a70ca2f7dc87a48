#pragma once

#include <optional>

#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/line_pulse.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/rendezvous/switchboard.hpp"

namespace landfall {

/// The rendezvous of every node but 0. Until the job starts it keeps calling, so the order in which
/// launchers start does not matter. Later it calls again if it loses the connection, to learn how
/// the job ends.
class Guest final : public Rendezvous {
 public:
  Guest(Party party, Meeting meeting, EventLoop& loop);
  ~Guest() override;

  Time deadline() const override;
  std::vector<Fields> advance(Time now) override;
  void excuse(Duration pause) override;
  void send(const Fields& fields) override;
  bool agree_on_success(Time now) override;
  std::optional<int> unreachable_node() const override;
  std::optional<int> silent_node(Duration limit) const override;
  void finish() override;

 private:
  void call(Time now);
  void ask_to_return();
  /// While node 0 does not answer, calls its other addresses in turn.
  void try_detours(Time now);
  void hang_up(const std::string& reason, Time now);
  /// Why the job cannot be joined, once that is certain.
  std::optional<std::string> obstacle(Time now) const;
  bool reached_host() const { return connection_ && connection_->authenticated(); }
  Time give_up_time() const;
  bool owes_failure() const;

  Party party_;
  Meeting meeting_;
  EventLoop& loop_;
  Switchboard switchboard_;
  std::optional<TlsConnection> connection_;
  LinePulse pulse_;
  Time next_pulse_ = kNever;
  std::vector<IpAddress> detours_;
  /// It replaces `connection_` only once it has got through, since the network may only be slow.
  std::optional<TlsConnection> detour_;
  Time next_detour_;
  Time join_deadline_;
  Time next_call_;
  Duration pause_ = std::chrono::milliseconds(10);
  std::string last_ending_ = "no answer";
  std::string
      outsider_;  ///< Describes the last node 0 of another run, which may have exited since.
  bool started_ = false;
  std::string ticket_;
  std::vector<Fields> last_words_;  ///< Each new connection repeats them.
  bool is_lost_ = false;            ///< Since the start, and node 0 has not taken it back.
  std::optional<Fields> part_;      ///< Of the gather that is open.
  std::uint64_t answers_ = 0;
  Time missed_at_ = kNever;  ///< From when a gather gives node 0 up.
  bool has_said_bye_ = false;
  bool has_succeeded_ = false;
  bool has_heard_failure_ = false;
  bool is_refused_ = false;  ///< Nobody of this run listened to the last call.
  Time doubt_at_ = kNever;
};

}  // namespace landfall
