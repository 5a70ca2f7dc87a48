#pragma once

#include <memory>

#include "collective/membership.hpp"
#include "shm/node.hpp"
#include "shm/slot.hpp"
#include "vote/radix.hpp"

namespace landfall {

/// Gives each of a rank's teams and plans a Slot, and finds those of its neighbours.
///
/// Slots are chained in buckets and never freed, so a neighbour can search without a lock. A slot
/// that is used again moves to another bucket, and takes along any search that stands on it. So the
/// owner counts its moves, and a search that found nothing meanwhile begins again.
class SlotTable {
 public:
  SlotTable(const Node& node, int local, NodeMemory& memory)
      : node_(node), local_(local), memory_(memory) {}

  /// With `room` for a Slot it cannot run out of memory.
  Slot& acquire(std::uint64_t context, Workspace room);
  /// It is used again once none of `readers` can still need it.
  void retire(Slot& slot, std::vector<const Slot*> readers);
  /// Null until the local rank has begun a step of `context`.
  const Slot* find(int local, std::uint64_t context) const;

 private:
  struct Retired {
    Slot* slot;
    std::vector<const Slot*> readers;
  };

  /// Unchained, or null.
  Slot* take_unused();
  std::atomic<std::uint64_t>& bucket_of(int local, std::uint64_t context) const;

  const Node& node_;
  int local_;
  NodeMemory& memory_;
  std::size_t made_ = 0;
  std::vector<Retired> retired_;
  std::vector<Slot*> unused_;
  std::size_t taken_since_sweep_ = 0;
  std::size_t left_by_sweep_ = 0;
};

/// The slots of one team's or plan's members on this node, by their index among the neighbours.
class Neighbourhood {
 public:
  Neighbourhood(const Node& node, SlotTable& table, std::uint64_t context,
                std::shared_ptr<const Membership> team, Workspace room);
  Neighbourhood(const Neighbourhood&) = delete;
  Neighbourhood& operator=(const Neighbourhood&) = delete;
  ~Neighbourhood();

  const Membership& team() const { return *team_; }
  int size() const { return static_cast<int>(slots_.size()); }
  int rank_of(int index) const { return team_->members()[team_->neighbours()[index]]; }
  int local_of(int index) const { return node_.job.places[rank_of(index)].local; }

  /// See Meetings.
  std::span<const Round> rounds(HopCost hop) { return meetings_.rounds(node_.job, hop); }

  Slot& own() const { return own_; }
  /// The neighbour's slot if `stamp` says that it has got so far in step `id`, or null.
  const Slot* reached(int index, Stamp Slot::*stamp, const StepId& id);
  bool all_reached(Stamp Slot::*stamp, const StepId& id);

  // Call these after storing a stamp.
  void wake(int index) const;
  void wake_all() const;
  void wake_leader_if_all_reached(Stamp Slot::*stamp, const StepId& id);

 private:
  /// Null unless the neighbour must be woken.
  Bell* bell_of(int index) const;

  const Node& node_;
  SlotTable& table_;
  std::shared_ptr<const Membership> team_;
  Meetings meetings_;
  std::vector<const Slot*> slots_;  ///< Null where not yet found.
  Slot& own_;  ///< Taken last: neighbours that have found it never look for another.
};

}  // namespace landfall
