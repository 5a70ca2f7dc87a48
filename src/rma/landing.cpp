#include "rma/landing.hpp"

#include "base/copy.hpp"
#include "rma/ordinary_memory.hpp"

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

std::uint64_t run_atomic(std::byte* address, const Operands& operands) {
  return operands.bytes == 4 ? run_atomic<std::uint32_t>(address, operands)
                             : run_atomic<std::uint64_t>(address, operands);
}

}  // namespace

bool Landing::contains(int target, std::uint64_t offset, std::uint64_t bytes) const {
  return target < std::ssize(node_.ranks) && (fits(offset, bytes, node_.job.heap_bytes) ||
                                              exposed_of(target).contains({offset, bytes}));
}

void Landing::write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) {
  if (has_failed_) return;
  note_write(target);
  if (ExposedMemory::names(offset)) {
    const auto copying = status_.copying();
    const std::scoped_lock lock(exposed_of(target).lane_mutex());
    return write_exposed(target, offset, bytes);
  }
  std::byte* address = &node_.ranks[target].memory[offset];
  // Keeps it behind what it was fenced from.
  std::atomic_thread_fence(std::memory_order_release);
  if (!is_bulk) return word_safe_copy(address, bytes);
  copy_bytes(address, bytes, true);
}

void Landing::read(int target, std::uint64_t offset, std::span<std::byte> into) {
  if (!ExposedMemory::names(offset))
    return word_safe_copy(into.data(), view(target, offset, into.size()));
  const auto copying = status_.copying();
  const std::scoped_lock lock(exposed_of(target).lane_mutex());
  read_exposed(target, offset, into);
}

Bytes Landing::view(int target, std::uint64_t offset, std::uint64_t bytes) const {
  return ExposedMemory::names(offset) ? Bytes() : node_.ranks[target].memory.subspan(offset, bytes);
}

std::uint64_t Landing::atomic(int target, std::uint64_t offset, const Operands& operands) {
  if (has_failed_) return 0;
  note_write(target);
  if (!ExposedMemory::names(offset))
    return run_atomic(&node_.ranks[target].memory[offset], operands);
  const auto copying = status_.copying();
  const std::scoped_lock lock(exposed_of(target).lane_mutex());
  std::uint64_t copy = 0;
  const std::span word(reinterpret_cast<std::byte*>(&copy), operands.bytes);
  read_exposed(target, offset, word);
  const std::uint64_t before = copy;
  const std::uint64_t old = run_atomic(word.data(), operands);
  // A plain fetch must not undo a store that the owner makes meanwhile.
  if (copy != before && !has_failed_) write_exposed(target, offset, word);
  return old;
}

void Landing::note_write(int target) {
  if (!is_written_[target]) written_.push_back(target);
  is_written_[target] = true;
}

void Landing::read_exposed(int target, std::uint64_t offset, std::span<std::byte> into) {
  const std::uint64_t address = exposed_of(target).address_of(offset);
  has_failed_ |= !read_ordinary(node_, target, address, into);
}

void Landing::write_exposed(int target, std::uint64_t offset, Bytes bytes) {
  ExposedMemory& exposed = exposed_of(target);
  const std::uint64_t address = exposed.address_of(offset);
  exposed.begin_write({address, bytes.size()});
  has_failed_ |= !write_ordinary(node_, target, address, bytes);
  exposed.end_write();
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
