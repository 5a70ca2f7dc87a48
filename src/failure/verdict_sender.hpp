#pragma once

#include <deque>
#include <functional>
#include <map>

#include "failure/alarm.hpp"
#include "failure/flood_pace.hpp"
#include "failure/verdict.hpp"

namespace landfall {

/// Brings an engine's Verdict to its contacts. It decides what goes to whom and when, and nothing
/// about any step's outcome.
///
/// A flood has a summary for each contact, and the steps that are new to it or were lost. While the
/// verdict is choked (see FloodPace), a flood has room for few steps. A contact is then only told
/// that a step was decided, and the few that need the decision request it.
class VerdictSender {
 public:
  using Send = std::function<void(int node, Bytes alarm)>;

  /// So few go with every flood, and need no round trip to show that they were lost.
  static constexpr std::size_t kFewSteps = 4;
  /// Any alarm can be cut to it.
  static constexpr int kLastResortMtu = 408;

  VerdictSender(const JobMap& job, int self, std::size_t most_bytes);

  /// Floods go to `node` from now on.
  void add_contact(int node) { contacts_.try_emplace(node); }
  void on_queueing(int node, Duration time);
  /// Call for each alarm, even if the agreement does not listen to `node`.
  void on_alarm(int node, const Alarm& alarm);
  /// The agreement has taken it in.
  void on_read(int node, const Alarm& alarm);
  /// The same for one of its steps, which is at `index` of the fates.
  void on_step(int node, std::size_t index, Alarm::Word word);
  /// A decision that was missing has come.
  void on_fetched(Time now) { fetched_at_ = now; }

  void choke(Duration queueing);
  /// Members answer each other, but have learned nothing for so long.
  void on_stall(Duration time);
  void hurry(bool is_near_deadline) { hurries_ = is_near_deadline; }
  /// The floods may be waiting in a long queue.
  void spare_the_network(bool is_queued) { is_queued_ = is_queued; }
  void set_distant(bool is_distant) { is_distant_ = is_distant; }
  void flood_at(Time time) { next_flood_ = std::min(next_flood_, time); }
  void flood_soon();
  /// Floods if that is due.
  void poll(const Verdict& verdict, Time now, const Send& send);
  /// Tells all contacts that this node has settled.
  void withdraw(const Verdict& verdict, const Send& send);

  /// Whether a flood to or from a contact that has yet to settle has been lost.
  bool sees_loss() const;
  Time deadline() const { return next_flood_; }
  const FloodPace& pace() const { return pace_; }

 private:
  using Word = Alarm::Word;

  /// Of one step to one contact.
  struct Delivery {
    Word sent = Word::none;
    Word confirmed = Word::none;
    bool is_requested = false;  ///< The contact needs the decision.
    bool is_source = false;     ///< This node needs it from the contact.
    std::uint32_t serial = 0;   ///< Of the first summary after `sent`.
    std::size_t flood = 0;      ///< The one that `sent` went with.
  };

  /// A datagram of steps that has no receipt.
  struct Unconfirmed {
    std::uint32_t number;
    std::vector<std::pair<std::size_t, Word>> steps;
  };

  struct Contact {
    bool has_spoken = false;
    std::uint32_t echoes = 0;  ///< The floods that were due since it was first heard.
    bool is_lossy = false;     ///< See Alarm::Summary.
    Time sent;
    int version_sent = 0;
    std::uint32_t serial = 0;
    Alarm::Summary newest;
    std::uint32_t heard_with = 0;   ///< What `serial` was when `newest` came.
    std::uint32_t before_echo = 0;  ///< The same when its first summary came.
    std::uint64_t digest = 0;       ///< Of the state that came with `newest`.
    Duration queueing{};            ///< See Alarm::Summary.
    Alarm::Receipts receipts;       ///< For its steps.
    std::uint32_t number = 0;       ///< Of the last datagram of steps to it.
    std::deque<Unconfirmed> unconfirmed;
    std::vector<Delivery> deliveries;  ///< In the order of the fates.
    std::size_t next_step = 0;         ///< Steps take turns, so that none is always last.

    Delivery& delivery(std::size_t index);
  };

  /// Which of the steps that a contact lacks are to go. A decision is needed if it was asked for.
  /// `earlier` is all but those that the present flood has carried.
  enum class Choice : std::uint8_t { due, earlier, all, needed };

  void choose_sources(const Verdict& verdict, Time now);
  std::optional<int> next_source(const Verdict& verdict, std::size_t index);
  void flood(const Verdict& verdict, Time now, const Send& send);
  bool takes_flood(const Verdict& verdict, int node, Time now);
  bool repairs(const Verdict& verdict, const Contact& contact) const;
  void repair(const Verdict& verdict, Time now, const Send& send);
  void send_summary(const Verdict& verdict, int node, bool is_last, const Send& send);
  // These two return the bytes that they have put on the wire.
  std::size_t send_in_turn(const Verdict& verdict, std::vector<int> nodes, Choice choice,
                           std::size_t room, const Send& send);
  std::size_t send_steps(const Verdict& verdict, int node, Choice choice, const Send& send);
  Word owed(const Verdict& verdict, int node, const Contact& contact, std::size_t index) const;

  int nodes_;
  int self_;
  std::size_t most_bytes_;
  std::map<int, Contact> contacts_;
  FloodPace pace_;
  Random random_;
  bool hurries_ = false;
  bool is_queued_ = false;
  bool is_distant_ = false;
  bool has_lost_steps_ = false;
  std::size_t floods_ = 0;
  Time last_flood_;
  Time next_flood_ = kNever;
  Time next_repair_;
  Time fetched_at_;      ///< When a missing decision last came, or was requested anew.
  int last_served_ = 0;  ///< The contact that has last had steps.
};

}  // namespace landfall
