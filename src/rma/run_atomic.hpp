#pragma once

#include <cstddef>

#include "base/remote_access.hpp"

namespace landfall {

// Always inlined, so that sanitizers see these only if they see their caller.

template <class Word>
[[gnu::always_inline]] inline Word run_atomic_on(Word* word, const Operands& operands) {
  constexpr int kOrder = __ATOMIC_SEQ_CST;
  const auto operand = static_cast<Word>(operands.operand);
  if (operands.operation == Atomic::add) return __atomic_fetch_add(word, operand, kOrder);
  if (operands.operation == Atomic::swap) return __atomic_exchange_n(word, operand, kOrder);
  if (operands.operation == Atomic::bit_and) return __atomic_fetch_and(word, operand, kOrder);
  if (operands.operation == Atomic::bit_or) return __atomic_fetch_or(word, operand, kOrder);
  if (operands.operation == Atomic::bit_xor) return __atomic_fetch_xor(word, operand, kOrder);
  auto old = static_cast<Word>(operands.expected);
  __atomic_compare_exchange_n(word, &old, operand, false, kOrder, kOrder);
  return old;
}

/// Returns the old value.
[[gnu::always_inline]] inline std::uint64_t run_atomic(std::byte* word, const Operands& operands) {
  return operands.bytes == 4 ? run_atomic_on(reinterpret_cast<std::uint32_t*>(word), operands)
                             : run_atomic_on(reinterpret_cast<std::uint64_t*>(word), operands);
}

}  // namespace landfall
