#pragma once

#include <utility>

#include "failure/circle.hpp"
#include "failure/echo.hpp"
#include "failure/heartbeat.hpp"
#include "failure/limits.hpp"

namespace landfall {

/// Why the trips of a verdict may take long. Each is worse than the one before.
enum class Slowness : std::uint8_t {
  none,
  queued,   ///< Some datagrams keep coming over 0.5 s late.
  distant,  ///< The heartbeats of some contact keep taking 150 ms or more.
};

/// What has made a heartbeat late, besides its path.
struct HeartbeatTrip {
  Duration waited{};  ///< In the socket.
  Duration held{};    ///< By its sender, which waited for a core.
  bool may_be_stray = false;
};

/// A node goes on only while it has proof that every node was alive less than Limits::lease ago.
/// Its proof of itself is the echo: what the others say they have heard. Heartbeats spread the
/// newest proof of each node, dated on the job's clock.
class NodeLease {
 public:
  NodeLease(const Node& node, Time now);

  /// Moves the clock on. Call first in each pass.
  void look(Time now);
  /// False if it is malformed.
  bool on_heartbeat(int sender, Bytes payload, const HeartbeatTrip& trip = {});
  /// Call every kBeatPeriod. See Heartbeat::kUndecided.
  void beat(bool is_undecided = false);
  /// Call with each beat, and more often while is_unheard(). True if that ends a long gap.
  bool renew_sign_of_life();
  /// The datagrams of one heartbeat.
  std::vector<std::vector<std::byte>> heartbeat(std::size_t most_bytes) const;
  /// The contacts that have asked for one since the last call.
  std::vector<int> take_askers() { return std::exchange(askers_, {}); }
  /// The nodes that get this beat's heartbeat besides the contacts.
  const std::vector<int>& strangers() const { return circle_.strangers(); }
  /// Every engine has started, so the allowance for that is over.
  void end_start_up();
  /// From now on the node gives no sign of life, and no news of the victim puts off its verdict.
  void halt(const Cause& cause);

  /// For how long `node` has gone unheard, less the delay of queues and the start-up allowance.
  Duration age(int node) const;
  /// The part of that in which this node was heard, so that no outage of its own adds to it.
  Duration age_while_heard(int node) const;
  /// Whether this node has lost its echo in a running job, and no queue explains that.
  bool is_unheard() const;
  /// See NodeStatus::votes_until.
  Time votes_until() const;
  /// Whether proofs go round a dead link here. A few losses on that way would pass for a pause of
  /// the link's other end, after which the link's time begins anew.
  bool is_beside_dead_link() const { return clock_.now() < dead_link_until_; }
  bool loses_heartbeats(int contact) const { return clock_.now() < in_touch_[contact].cut_until; }
  bool other_node_is_undecided() const;
  /// Whether `node` runs and is heard, so that only the link can be why it does not answer.
  bool should_answer(int node) const;
  /// Whether some contact may soon find the same of itself.
  bool misses_a_contact() const;
  /// The start-up allowance is not for an engine that has been heard, and has since fallen silent.
  std::optional<int> lost_in_start_up() const;
  /// A node whose heartbeats have said for a while that it has halted. Its alarms do not get here.
  std::optional<int> halted_node() const { return halted_node_; }
  /// The age of the newest heartbeat from anybody.
  Duration time_alone() const;
  int stalest() const;
  Duration oldest_age() const;
  /// A date that every engine's clock is known to have passed. It is zero in a young job.
  Time passed_by_all() const { return passed_by_all_; }
  /// The nodes that have heard others, and been heard here, within `time`.
  std::vector<int> in_touch_within(Duration time) const;
  /// The pause of one of its ranks with which the silence of `node` began, if that is known.
  std::optional<Vitals::Pause> pause_behind(int node) const;
  /// Whether `wait` has gone on for `limit` with nothing else to explain it.
  bool shows_dead_link(const Vitals::Wait& wait, Duration limit) const;
  /// Whether some node is missing a vote, while some node does not keep up with a socket or
  /// the network is overloaded.
  bool may_hold_up_a_vote(bool port_overflows) const;
  /// After the halt it is the worst since.
  Slowness slowness() const { return slowness_; }
  /// For how long nothing has come that another node sent before its halt. What that node decided
  /// follows right behind.
  Duration time_without_news() const { return clock_.now() - last_news_; }

  Duration allowance() const { return allowance_; }
  /// After the halt it is the longest since, because the verdict must pass it more than once.
  Duration queue() const { return std::max(overload_.queue(), queue_since_halt_); }
  const JobClock& clock() const { return clock_; }
  const Overload& overload() const { return overload_; }
  const Vitals& vitals() const { return vitals_; }

 private:
  /// The last stretch in which this node and another were both heard, and kept up with their
  /// sockets.
  struct InTouch {
    Time since;
    Time until;
    Time answerable;  ///< What left by then has had time to be answered, by a node that ran.
    /// When a wait that outlasted an overload made this node probe in spite of it.
    Time tested_at;
    Time proof;  ///< As of `renewed_at`, the last beat at which it had moved.
    Time renewed_at;
    Time cut_until;  ///< One of the two hears the other only through third nodes.

    bool is_tested_since(Time time) const { return tested_at > time; }
  };

  Duration age_of(Time date) const { return clock_.now() - date - queue() - allowance_; }
  /// When the proof of `node` would have been given, if its way here had only one hop.
  Time date_of_proof(int node) const;
  Duration second_queue() const;
  void time_way_in();
  Duration doubt() const;
  Time began(const Vitals::Wait& wait) const;
  void on_news() { last_news_ = clock_.now(); }
  void test_links();
  void find_missed_contacts();
  bool has_slow_reader() const;
  bool is_silent(int node) const;
  void renew_proof(int node, Time date, std::uint8_t marks);
  void merge_table(const Heartbeat& heartbeat);
  void note_leaving_ranks();
  void append_leaving_ranks(std::vector<Heartbeat::Entry>& table) const;

  const Node& node_;
  std::span<std::atomic<Leavers::Part>> leavers_;
  JobClock clock_;
  Vitals vitals_;
  Overload overload_;
  Circle circle_;
  Echo echo_;
  std::vector<int> hops_;  ///< By node.
  Duration allowance_;
  Vitals::Pause pause_;  ///< See Heartbeat::Head.
  std::vector<int> askers_;
  std::optional<int> halted_node_;
  bool is_suspended_ = false;
  bool is_undecided_ = false;
  std::uint16_t missed_contact_ = 0;  ///< See Heartbeat::Head.
  Slowness slowness_ = Slowness::none;
  bool is_long_ = false;  ///< See Overload::is_long. It stays after the halt.

  // Times are on the job's clock.
  std::optional<Time> victim_heard_;  ///< Set at the halt.
  std::map<int, Time> halted_since_;  ///< By node, as far as its heartbeats have said so.
  Duration queue_since_halt_{};
  /// The echo may have passed a queue on its way out too, when that was longer than now.
  Duration outward_queue_{};
  Duration inward_queue_{};  ///< On its way back it is as late as the newest heartbeat.
  Time dead_link_until_;
  Time overdue_vote_until_;
  Time last_beat_;
  Time last_overload_;
  Time last_news_;
  Time passed_by_all_;
  Time sign_of_life_;
  Time newest_;                ///< When the newest heartbeat was sent.
  std::vector<Time> hearing_;  ///< By node: when it last told this one that it hears others.
  std::vector<Time> proofs_;
  std::vector<std::uint8_t> marks_;  ///< As of each proof.
  Uptime echoed_{Time{}};            ///< The time for which this node was heard.
  std::vector<InTouch> in_touch_;    ///< By node.
};

}  // namespace landfall
