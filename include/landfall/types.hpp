#pragma once

#include <chrono>
#include <complex>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <span>
#include <type_traits>

#include "landfall/pointer_free.hpp"

namespace landfall {

/// Contiguous elements that can be copied as bytes: a Buffer, span, vector or array. They hold
/// no pointer. To send addresses on purpose, pass std::as_bytes of them.
template <class R>
concept Elements = std::ranges::contiguous_range<R> && std::ranges::sized_range<R> &&
    std::is_trivially_copyable_v<std::ranges::range_value_t<R>> &&
    PointerFree<std::ranges::range_value_t<R>>;

/// Elements that outlive the call: not a temporary container.
template <class R>
concept LentElements = Elements<R> && std::ranges::borrowed_range<R>;

template <Elements R>
using ElementOf = std::ranges::range_value_t<R>;

/// Writable elements of the same type as those of S.
template <class R, class S>
concept ReceiverOf = Elements<R> && std::same_as<ElementOf<R>, ElementOf<S>> &&
    std::ranges::output_range<R, ElementOf<R>>;

/// Integers of 1 to 8 bytes, float and double.
template <class T>
concept Number = std::is_arithmetic_v<T> && !std::same_as<std::remove_cv_t<T>, bool> &&
                 sizeof(T) <= 8 && (std::integral<T> || sizeof(T) >= 4);

/// A value and where it is: a rank, or the index of a cell. Reduction::min and max give the extreme
/// value with its place, and of equal values the lowest place.
template <class T>
requires std::same_as<T, double> || std::same_as<T, std::int64_t>
struct Located {
  T value = 0;
  std::int64_t place = 0;

  bool operator==(const Located&) const = default;
};

/// All that allreduce takes. Complex numbers only sum.
template <class T>
concept Reducible =
    Number<T> || std::same_as<T, std::complex<float>> || std::same_as<T, std::complex<double>> ||
    std::same_as<T, Located<double>> || std::same_as<T, Located<std::int64_t>>;

/// What the atomics work on: integers of 4 or 8 bytes.
template <class T>
concept Word = std::integral<T> &&(sizeof(T) == 4 || sizeof(T) == 8);

enum class Reduction : std::uint8_t { sum, min, max };
enum class Scalar : std::uint8_t {
  i8,
  i16,
  i32,
  i64,
  u8,
  u16,
  u32,
  u64,
  f32,
  f64,
  located_i64,
  located_f64,
  complex_f32,
  complex_f64
};
enum class Signal : std::uint8_t { set, add };
enum class Compare : std::uint8_t { equal, not_equal, greater, at_least, less, at_most };
enum class Atomic : std::uint8_t { add, swap, bit_and, bit_or, bit_xor, compare_swap };

/// Names a started put or get to its job's test() and wait(). `TransferId{}` is one that is done.
enum class TransferId : std::uint64_t {};

/// Names a hook that runs before each checkpoint.
enum class HookId : std::uint64_t {};

template <Reducible T>
constexpr Scalar scalar_of() {
  if (std::same_as<T, Located<double>>) return Scalar::located_f64;
  if (std::same_as<T, Located<std::int64_t>>) return Scalar::located_i64;
  if (!Number<T>) return sizeof(T) == 8 ? Scalar::complex_f32 : Scalar::complex_f64;
  if (std::is_floating_point_v<T>) return sizeof(T) == 4 ? Scalar::f32 : Scalar::f64;
  const int width = sizeof(T) == 8 ? 3 : static_cast<int>(sizeof(T) / 2);
  return static_cast<Scalar>(width + (std::is_signed_v<T> ? 0 : 4));
}

template <class T>
constexpr bool holds(T left, Compare compare, T right) {
  switch (compare) {
    case Compare::equal:
      return left == right;
    case Compare::not_equal:
      return left != right;
    case Compare::greater:
      return left > right;
    case Compare::at_least:
      return left >= right;
    case Compare::less:
      return left < right;
    case Compare::at_most:
      return left <= right;
  }
  return false;
}

/// Totals of this node's engine and ranks since start-up. Ranks of one node see the same numbers.
struct Counters {
  std::uint64_t datagrams = 0;         ///< Sent, of every kind.
  std::uint64_t udp_bytes = 0;         ///< Sent, with Landfall's headers.
  std::uint64_t resent = 0;            ///< Sent again because they seemed lost.
  std::uint64_t duplicates = 0;        ///< Received again, and dropped.
  std::uint64_t reordered = 0;         ///< Received after a later one.
  std::uint64_t rejected = 0;          ///< Dropped for their key, checksum, form or bounds.
  std::uint64_t control_messages = 0;  ///< Votes received from other nodes.
};

/// Where the time of a step went, as this rank saw it.
struct StepReport {
  std::uint64_t step = 0;               ///< Counted from 1 by its team or plan. 0: none yet.
  std::chrono::nanoseconds ready{};     ///< From the call until every member had entered.
  std::chrono::nanoseconds transfer{};  ///< Then until this rank's blocks had arrived.
  std::chrono::nanoseconds commit{};    ///< Then until the decision came.
  int last_rank = -1;                   ///< The world rank whose first vote came last.
};

}  // namespace landfall
