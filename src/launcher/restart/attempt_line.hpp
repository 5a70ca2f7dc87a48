#pragma once

#include <deque>
#include <optional>

#include "launcher/rendezvous/hub.hpp"
#include "launcher/restart/mesh.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// The rendezvous of one attempt, over the mesh. Whoever runs node 0 keeps the Hub.
class AttemptLine final : public Rendezvous {
 public:
  /// Fields: the plan's tag, the message's number, and the message's own.
  static constexpr const char* kEnvelope = "attempt";

  /// `mesh` is null if this is the job's only launcher.
  AttemptLine(AttemptPlan plan, int place, Duration timeout, Mesh* mesh);

  /// Node 0 lets all nodes start their ranks.
  void start();
  /// Ignores what belongs to another attempt.
  void deliver(const LauncherId& sender, const Fields& envelope, Time now);
  /// A new connection must carry what the old one may have lost.
  void repeat_for(const LauncherId& id);

  /// The first node whose ranks did not join in time, or -1. Only node 0 knows.
  int late_place() const { return late_place_; }

  Time deadline() const override;
  std::vector<Fields> advance(Time now) override;
  void excuse(Duration pause) override;
  void send(const Fields& fields) override;
  std::optional<int> unreachable_node() const override;
  std::optional<int> silent_node(Duration limit) const override;
  void finish() override {}

 private:
  bool talks_to(int place) const { return (place == 0) != (place_ == 0); }
  /// Another member for which `is_lost` holds.
  std::optional<int> find_place(const auto& is_lost) const;
  void take(Fields fields);
  void transmit(const Fields& fields);
  void broadcast();

  AttemptPlan plan_;
  int place_;
  Mesh* mesh_;
  std::optional<Hub> hub_;
  int late_place_ = -1;
  std::vector<Fields> own_messages_;
  std::uint64_t sent_ = 0;
  std::deque<Fields> recent_;
  std::vector<std::uint64_t> received_;  ///< By place.
};

}  // namespace landfall
