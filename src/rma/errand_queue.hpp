#pragma once

#include "shm/node.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// A lane's side of one rank's Errands. What does not fit there waits here, and the senders'
/// staging room bounds that.
class ErrandQueue {
 public:
  ErrandQueue(const Node& node, int lane, int target)
      : node_(node), lane_(lane), errands_(node.ranks[target].queues->errands) {}

  bool empty() const { return answers_.empty(); }
  void push(const Errand& errand, Bytes written, LocalHeaps::Answer answer);
  /// Passes on the answers that have come. False if none has.
  bool collect();

 private:
  struct KeptErrand {
    Errand errand;
    std::vector<std::byte> written;
  };

  bool has_room() const { return asked_ - collected_ < Errands::slots_per_lane(node_.job); }
  void ask(const Errand& errand, Bytes written);

  const Node& node_;
  int lane_;
  Errands& errands_;
  std::uint64_t asked_ = 0;
  std::uint64_t collected_ = 0;
  Queue<LocalHeaps::Answer> answers_;
  Queue<KeptErrand> backlog_;
};

}  // namespace landfall
