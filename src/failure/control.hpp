#pragma once

#include <set>

#include "failure/failure_agreement.hpp"
#include "failure/inquiries.hpp"
#include "failure/node_lease.hpp"
#include "failure/overflow_meter.hpp"
#include "transport/udp/queue_meter.hpp"
#include "transport/udp/udp_endpoint.hpp"
#include "vote/vote_log.hpp"

namespace landfall {

/// The protocol of an engine's control thread. It owns no socket, thread or clock, and is driven
/// exactly as a Lane is.
class Control {
 public:
  /// Shares the socket until the alarm, for datagrams of Kind::status. They prove no life.
  class Passenger {
   public:
    virtual ~Passenger() = default;

    virtual void receive(int sender, Bytes message) = 0;
    virtual void send(Egress& egress) = 0;
    virtual bool awaits_answers() const = 0;
  };

  Control(const Node& node, const Uplink& uplink, Time now, std::uint64_t first_number = 0);
  void carry(Passenger& passenger) { passenger_ = &passenger; }

  void begin(Time now);
  /// It arrived `waited` before begin(). That is negative if it came during the pass.
  void receive(Bytes bytes, Duration waited = {});
  bool finish();

  Egress& egress() { return egress_; }
  /// Call for each pending datagram just before it is sent, or the time that this thread has waited
  /// for a core would pass for a queue in the network.
  static Outgoing as_it_leaves(Outgoing datagram, Time now);
  Time deadline() const;
  /// For how long datagrams may lie unread, so that heartbeats do not each cost a wake-up.
  Duration nap() const;
  /// Once true, the status says how the job ended, or that a lane is stuck, and the engine must
  /// exit.
  bool halted() const {
    return node_.status.ending.load() != NodeStatus::Ending::none ||
           node_.status.engine_must_die.load() != 0;
  }

 private:
  void post(Kind kind, std::span<const int> nodes, Bytes payload, int mtu = kSmallestMtu);
  bool on_leaving(int node, Bytes message);
  void read_logs();
  void on_decision(const VoteMessage& decision);
  void on_alarm(int sender, Bytes alarm, Duration delay, std::uint64_t number);
  void beat();
  void beat_urgently();
  void beat_sparingly();
  void inquire();
  void forget_old_decisions();
  void send_heartbeat(std::span<const int> nodes);
  bool is_choked() const { return agreement_.pace().is_choked(); }
  bool is_slow() const { return lease_.slowness() != Slowness::none; }
  bool has_lost_patience() const;
  bool awaits_echo() const;
  bool awaits_news() const;
  bool has_no_time_to_linger() const;
  Duration longest_gap() const;
  Duration head_start() const;
  Duration deadline_age() const { return lease_.oldest_age() + head_start(); }
  Duration verdict_age() const;
  int alarm_mtu() const;
  void show_age();
  void allow_votes();
  void wake_ranks() const;
  void raise(const Cause& cause);
  void settle();
  void take_leave();
  void end(NodeStatus::Ending ending);

  const Node& node_;
  Passenger* passenger_ = nullptr;
  Limits limits_;
  std::vector<int> contacts_;
  Counts& counts_;
  UdpEndpoint endpoint_;
  Egress& egress_ = endpoint_.egress();
  QueueMeter queue_meter_;
  OverflowMeter overflow_meter_;
  VoteLedger ledger_;
  NodeLease lease_;
  FailureAgreement agreement_;
  Inquiries inquiries_{node_};
  Random jitter_;
  std::uint64_t posted_ = 0;  ///< Numbers heartbeats and alarms, for the QueueMeter.
  Time now_;
  Time next_beat_;
  Time next_urgent_beat_;
  Time next_half_beat_ = kNever;  ///< See NodeLease::is_beside_dead_link.
  Time next_choked_beat_;
  std::size_t beats_ = 0;
  std::size_t choked_beats_ = 0;
  std::size_t urgent_beats_ = 0;
  Time last_beat_;  ///< On the job's clock.
  Time vote_time_;  ///< The same, less the time in which a vote may have been held up.
  bool is_near_deadline_ = false;
  bool is_latecomer_ = false;  ///< It has woken from a pause near the deadline.
  bool has_published_ = false;
  Duration shown_age_{};
  Duration age_at_alarm_ = Duration::max();
  Time raised_at_;
  Time heard_at_;  ///< When a heartbeat or an alarm last came.
  Time settled_at_ = kNever;

  std::optional<VoteMessage> leaving_;  ///< The decision to leave.
  std::set<int> know_of_leaving_;
  Silence since_leaving_;
  Time leave_at_ = kNever;
};

}  // namespace landfall
