#include "base/wide_sum.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <limits>

#include "base/float_mode.hpp"

namespace landfall {
namespace {

class WideSum {
 public:
  WideSum() = default;
  explicit WideSum(double term) {
    const bool is_negative = std::signbit(term);
    if (term != 0 || !is_negative) seen_ |= kNotMinusZero;
    if (!std::isfinite(term)) {
      seen_ |= std::isnan(term) ? kNaN : is_negative ? kMinusInfinity : kInfinity;
      return;
    }
    const auto bits = std::bit_cast<std::uint64_t>(std::abs(term));
    const int exponent = std::max(static_cast<int>(bits >> kFractionBits), 1) - 1;
    const std::uint64_t mantissa = bits - (static_cast<std::uint64_t>(exponent) << kFractionBits);
    place_ = (exponent + kFractionBits) / kDigitBits;
    int shift = exponent - lowest_bit();
    for (auto digit = digits_.rbegin(); digit != digits_.rend(); ++digit, shift -= kDigitBits) {
      const std::uint64_t size =
          (shift >= 0 ? __uint128_t{mantissa} << shift : mantissa >> -shift) & kDigitMask;
      *digit = is_negative ? -size : size;
    }
  }

  void add(WideSum other) {
    if (other.place_ > place_) std::swap(*this, other);
    seen_ |= other.seen_;
    const std::size_t below = place_ - other.place_;
    // A carry would make a kept digit depend on when the next was dropped.
    for (std::size_t i = below; i < digits_.size(); ++i) digits_[i] += other.digits_[i - below];
  }

  template <class Float>
  Float rounded() const {
    using Limits = std::numeric_limits<Float>;
    if ((seen_ & kNaN) == kNaN) return Limits::quiet_NaN();
    if ((seen_ & kInfinity) != 0) return Limits::infinity();
    if ((seen_ & kMinusInfinity) != 0) return -Limits::infinity();
    const bool is_negative = carried(1).first < 0 || seen_ == 0;
    const auto [high, low] = carried(is_negative ? -1 : 1);
    // Where both do not fit, `low` lies so far down that it can only break a tie.
    const bool fits = high >> (127 - kDigitBits) == 0;
    const __int128_t whole = fits ? high << kDigitBits | low : high | (low != 0 ? 1 : 0);
    const Float size = std::ldexp(static_cast<Float>(whole),
                                  kLeastExponent + lowest_bit() + (fits ? 0 : kDigitBits));
    return is_negative ? -size : size;
  }

 private:
  static constexpr int kFractionBits = 52;
  static constexpr int kLeastExponent = -1074;  ///< Bits count from that of the smallest double.
  static constexpr int kDigitBits = 48;
  static constexpr std::uint64_t kDigitMask = (std::uint64_t{1} << kDigitBits) - 1;
  static_assert(kDigitMask <= INT64_MAX / kMostTermsOfAWideSum);
  // Kinds of term.
  static constexpr std::uint32_t kInfinity = 1;
  static constexpr std::uint32_t kMinusInfinity = 2;
  static constexpr std::uint32_t kNaN = kInfinity | kMinusInfinity;
  static constexpr std::uint32_t kNotMinusZero = 4;

  int lowest_bit() const { return (static_cast<int>(place_) - 2) * kDigitBits; }

  /// The sum times `sign`: all but its last digit, and that digit, which is not negative.
  std::pair<__int128_t, std::uint64_t> carried(int sign) const {
    const auto digit = [&](int i) {
      return __int128_t{sign} * static_cast<std::int64_t>(digits_[i]);
    };
    return {(digit(0) << kDigitBits) + digit(1) + (digit(2) >> kDigitBits), digit(2) & kDigitMask};
  }

  std::array<std::uint64_t, 3> digits_{};  ///< The highest first, in two's complement.
  std::uint32_t place_ = 0;                ///< Of the highest.
  std::uint32_t seen_ = 0;
};
static_assert(sizeof(WideSum) == kWideSumBytes);

template <class From, class Convert>
std::byte* convert_each(Bytes from, std::byte* to, Convert convert) {
  const DefaultFloatMode mode;
  while (const std::optional<From> next = take<From>(from)) {
    const auto result = convert(*next);
    to = std::ranges::copy(bytes_of(result), to).out;
  }
  return to;
}

}  // namespace

std::span<std::byte> widen(Bytes values, Scalar type, std::span<std::byte> room) {
  const auto to_sum = [](double term) { return WideSum(term); };
  return {room.data(), type == Scalar::f32 ? convert_each<float>(values, room.data(), to_sum)
                                           : convert_each<double>(values, room.data(), to_sum)};
}

void add_wide_sums(std::byte* totals, Bytes more) {
  for (; const std::optional<WideSum> next = take<WideSum>(more); totals += kWideSumBytes) {
    WideSum total;
    std::memcpy(&total, totals, kWideSumBytes);
    total.add(*next);
    std::memcpy(totals, &total, kWideSumBytes);
  }
}

void narrow(Bytes sums, Scalar type, std::byte* values) {
  if (type == Scalar::f32) {
    convert_each<WideSum>(sums, values, std::mem_fn(&WideSum::rounded<float>));
  } else {
    convert_each<WideSum>(sums, values, std::mem_fn(&WideSum::rounded<double>));
  }
}

}  // namespace landfall
