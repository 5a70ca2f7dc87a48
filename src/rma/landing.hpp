#pragma once

#include "rma/errand_queue.hpp"

namespace landfall {

/// The target's side of one lane. It reaches the heaps and the ExposedMemory of the node's ranks.
class Landing final : public LocalHeaps {
 public:
  Landing(const Node& node, int lane);

  bool contains(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  void write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) override;
  Bytes view(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  std::uint64_t atomic(int target, std::uint64_t offset, const Operands& operands) override;
  void ask(int target, const Errand& errand, Bytes written, Answer answer) override;

  /// Passes on what ranks have answered. False if that was nothing.
  bool collect_answers();
  /// Wakes the threads that wait for a heap to change, where one has since the last call.
  void wake_watchers();

 private:
  void note_write(int target);

  const Node& node_;
  std::vector<bool> is_written_;
  std::vector<int> written_;
  std::vector<ErrandQueue> errands_;  ///< By target.
  std::vector<int> asked_;            ///< The targets that owe an answer.
};

}  // namespace landfall
