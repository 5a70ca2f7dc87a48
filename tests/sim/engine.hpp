#pragma once

#include <memory>

#include "fabric.hpp"
#include "network.hpp"
#include "pages.hpp"

namespace landfall::sim {

class EngineThread;

/// One node's engine: the production lanes and control, each on a simulated thread.
class Engine final : public Waker {
 public:
  Engine(Stage& stage, Network& network, Fabric& fabric, const JobMap& job, int index,
         std::vector<LocalRank> ranks);
  ~Engine() override;

  void wake_thread(int thread) override;
  void wake_rank(Bell& bell) override { on_ring(bell); }

  /// This node's clock, which agrees with no other's.
  Time clock() const { return stage_.now() + clock_offset_; }
  const Node& node() const { return node_; }
  NodeStatus& status() const { return node_.status; }
  /// What the pidfd of a local rank would report.
  void on_rank_ended(int local);
  /// Destroys the lanes and the control, to see how much that frees.
  void dismantle();

  Process process;
  Process first_lane;                 ///< It can be stuck by itself.
  std::map<int, Time> starved_until;  ///< By local rank.
  std::function<void(Bell&)> on_ring;
  /// Called whenever a lane may have written to a heap.
  std::function<void()> on_landing;
  /// Called when the kernel would read the payload of a lane's datagram.
  std::function<void(const Outgoing&)> on_read;

 private:
  template <class Logic>
  friend class Driven;

  Stage& stage_;
  Network& network_;
  Fabric& fabric_;
  Duration clock_offset_;
  Pages status_{sizeof(NodeStatus)};
  Node node_;
  Uplink uplink_;
  std::array<std::unique_ptr<EngineThread>, kMaxLanes + 1> threads_;
};

}  // namespace landfall::sim
