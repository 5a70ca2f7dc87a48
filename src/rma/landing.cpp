#include "rma/landing.hpp"

#include "base/copy.hpp"
#include "rma/run_atomic.hpp"

namespace landfall {

Landing::Landing(const Node& node, int lane) : node_(node), is_written_(node.ranks.size()) {
  errands_.reserve(node.ranks.size());
  for (int target = 0; target < std::ssize(node.ranks); ++target)
    errands_.emplace_back(node, lane, target);
}

bool Landing::contains(int target, std::uint64_t offset, std::uint64_t bytes) const {
  if (target >= std::ssize(node_.ranks)) return false;
  if (!is_errand(offset)) return fits(offset, bytes, node_.job.heap_bytes);
  return bytes <= Errand::kMostBytes &&
         node_.ranks[target].queues->exposed.contains({offset, bytes});
}

void Landing::write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) {
  note_write(target);
  std::byte* address = &node_.ranks[target].memory[offset];
  // Keeps it behind what it was fenced from.
  std::atomic_thread_fence(std::memory_order_release);
  if (!is_bulk) return word_safe_copy(address, bytes);
  copy_bytes(address, bytes, true);
}

Bytes Landing::view(int target, std::uint64_t offset, std::uint64_t bytes) const {
  return node_.ranks[target].memory.subspan(offset, bytes);
}

std::uint64_t Landing::atomic(int target, std::uint64_t offset, const Operands& operands) {
  note_write(target);
  return run_atomic(&node_.ranks[target].memory[offset], operands);
}

void Landing::ask(int target, const Errand& errand, Bytes written, Answer answer) {
  if (errands_[target].empty()) asked_.push_back(target);
  errands_[target].push(errand, written, std::move(answer));
}

bool Landing::collect_answers() {
  bool has_any = false;
  std::erase_if(asked_, [&](int target) {
    has_any |= errands_[target].collect();
    return errands_[target].empty();
  });
  return has_any;
}

void Landing::note_write(int target) {
  if (!is_written_[target]) written_.push_back(target);
  is_written_[target] = true;
}

void Landing::wake_watchers() {
  for (const int target : written_) {
    is_written_[target] = false;
    node_.wake_watchers(target);
  }
  written_.clear();
}

}  // namespace landfall
