#include "rma/landing.hpp"

#include "base/copy.hpp"

namespace landfall {
namespace {

template <class Word>
std::uint64_t run_atomic(std::byte* address, const Operands& operands) {
  std::atomic_ref<Word> word(*reinterpret_cast<Word*>(address));
  const auto operand = static_cast<Word>(operands.operand);
  if (operands.operation == Atomic::add) return word.fetch_add(operand);
  if (operands.operation == Atomic::swap) return word.exchange(operand);
  if (operands.operation == Atomic::bit_and) return word.fetch_and(operand);
  if (operands.operation == Atomic::bit_or) return word.fetch_or(operand);
  if (operands.operation == Atomic::bit_xor) return word.fetch_xor(operand);
  auto old = static_cast<Word>(operands.expected);
  word.compare_exchange_strong(old, operand);
  return old;
}

}  // namespace

bool Landing::contains(int target, std::uint64_t offset, std::uint64_t bytes) const {
  return target < std::ssize(node_.ranks) && fits(offset, bytes, node_.job.heap_bytes);
}

void Landing::write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) {
  std::byte* address = begin_write(target, offset);
  // Keeps it behind what it was fenced from.
  std::atomic_thread_fence(std::memory_order_release);
  if (!is_bulk) return word_safe_copy(address, bytes);
  copy_bytes(address, bytes, true);
}

Bytes Landing::read(int target, std::uint64_t offset, std::uint64_t bytes) const {
  return node_.ranks[target].memory.subspan(offset, bytes);
}

std::uint64_t Landing::atomic(int target, std::uint64_t offset, const Operands& operands) {
  std::byte* address = begin_write(target, offset);
  return operands.bytes == 4 ? run_atomic<std::uint32_t>(address, operands)
                             : run_atomic<std::uint64_t>(address, operands);
}

std::byte* Landing::begin_write(int target, std::uint64_t offset) {
  if (!is_written_[target]) written_.push_back(target);
  is_written_[target] = true;
  return &node_.ranks[target].memory[offset];
}

void Landing::wake_watchers() {
  for (const int target : written_) {
    is_written_[target] = false;
    RankQueues& queues = *node_.ranks[target].queues;
    // A read-modify-write, so that a thread that is just starting to watch sees the new bytes.
    if (queues.watchers.fetch_add(0) != 0) node_.waker.wake_rank(queues.caller_bell);
  }
  written_.clear();
}

}  // namespace landfall
