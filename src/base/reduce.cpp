#include "base/reduce.hpp"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "base/float_mode.hpp"

namespace landfall {
namespace {

template <class Visitor>
auto with_type(Scalar type, Visitor visit) {
  switch (type) {
    case Scalar::i8:
      return visit(std::int8_t{});
    case Scalar::i16:
      return visit(std::int16_t{});
    case Scalar::i32:
      return visit(std::int32_t{});
    case Scalar::i64:
      return visit(std::int64_t{});
    case Scalar::u8:
      return visit(std::uint8_t{});
    case Scalar::u16:
      return visit(std::uint16_t{});
    case Scalar::u32:
      return visit(std::uint32_t{});
    case Scalar::u64:
      return visit(std::uint64_t{});
    case Scalar::f32:
    case Scalar::complex_f32:
      return visit(float{});
    case Scalar::located_i64:
      return visit(Located<std::int64_t>{});
    case Scalar::located_f64:
      return visit(Located<double>{});
    case Scalar::f64:
    case Scalar::complex_f64:
      break;
  }
  return visit(double{});
}

/// The same bits in either order, also for two zeros or two NaNs. A NaN wins, and -0 is below 0.
template <class Float>
Float least(Float one, Float other) {
  using Bits = std::conditional_t<sizeof(Float) == 4, std::uint32_t, std::uint64_t>;
  const auto unless_beaten = [](Float value, Float rival) {
    const Float otherwise = std::isnan(value) ? value : Float{};
    return std::bit_cast<Bits>(value <= rival ? value : otherwise);
  };
  return std::bit_cast<Float>(unless_beaten(one, other) | unless_beaten(other, one));
}

template <Reduction kHow, class T>
T combine(T total, T next) {
  if constexpr (kHow == Reduction::sum && std::is_integral_v<T>) {
    return static_cast<T>(static_cast<std::uint64_t>(total) + static_cast<std::uint64_t>(next));
  } else if constexpr (kHow == Reduction::sum) {
    return total + next;
  } else if constexpr (std::is_floating_point_v<T>) {
    return kHow == Reduction::min ? least(total, next) : -least(-total, -next);
  } else {
    return kHow == Reduction::min ? std::min(total, next) : std::max(total, next);
  }
}

/// By a total order, so that any order of the members gives the same bits.
template <Reduction kHow, class T>
Located<T> combine(Located<T> total, Located<T> next) {
  const auto rank_of = [](const Located<T>& each) {
    auto height = std::bit_cast<std::int64_t>(each.value);
    const std::int64_t bits = height;
    if constexpr (std::is_floating_point_v<T>) height ^= height < 0 ? INT64_MAX : 0;
    if (kHow == Reduction::max) height = ~height;
    return std::tuple(std::isnan(each.value) ? INT64_MIN : height, each.place, bits);
  };
  return rank_of(next) < rank_of(total) ? next : total;
}

template <Reduction kHow, class T>
void combine_all(std::byte* total, Bytes next) {
  for (std::size_t at = 0; at + sizeof(T) <= next.size(); at += sizeof(T)) {
    T left{};
    T right{};
    std::memcpy(&left, total + at, sizeof(T));
    std::memcpy(&right, next.data() + at, sizeof(T));
    left = combine<kHow>(left, right);
    std::memcpy(total + at, &left, sizeof(T));
  }
}

}  // namespace

std::size_t size_of(Scalar type) {
  return (is_complex(type) ? 2 : 1) * with_type(type, [](auto value) { return sizeof value; });
}

void reduce_into(std::byte* total, Bytes next, Scalar type, Reduction reduction) {
  std::optional<DefaultFloatMode> mode;
  if (type >= Scalar::f32) mode.emplace();
  with_type(type, [&](auto value) {
    using T = decltype(value);
    if (reduction == Reduction::sum) combine_all<Reduction::sum, T>(total, next);
    if (reduction == Reduction::min) combine_all<Reduction::min, T>(total, next);
    if (reduction == Reduction::max) combine_all<Reduction::max, T>(total, next);
  });
}

}  // namespace landfall
