#include "base/wide_sum.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <random>

#include "base/reduce.hpp"

namespace landfall {
namespace {

using Sum = std::array<std::byte, kWideSumBytes>;

std::uint64_t bits_of(double value) { return std::bit_cast<std::uint64_t>(value); }

/// Adds them up in a tree that `seed` chooses.
template <class Float>
Float sum_of(const std::vector<Float>& terms, std::uint64_t seed = 0) {
  std::minstd_rand random(seed);
  std::vector<Sum> sums(terms.size());
  for (std::size_t i = 0; i < terms.size(); ++i)
    widen(bytes_of(terms[i]), scalar_of<Float>(), sums[i]);
  for (; sums.size() > 1; sums.pop_back()) {
    std::swap(sums.back(), sums[random() % sums.size()]);
    add_wide_sums(sums[random() % (sums.size() - 1)].data(), sums.back());
  }
  Float result{};
  narrow(sums[0], scalar_of<Float>(), reinterpret_cast<std::byte*>(&result));
  return result;
}

/// Near 2 to the power of `exponent`.
template <class Float>
Float draw(std::mt19937_64& random, int exponent, int spread) {
  const auto mantissa = static_cast<Float>(static_cast<std::int64_t>(random()));
  return std::ldexp(mantissa, exponent - 63 - static_cast<int>(random() % spread));
}

template <class Float>
void expect_hardware_sums() {
  using Limits = std::numeric_limits<Float>;
  std::mt19937_64 random(1);
  for (int exponent = Limits::min_exponent - Limits::digits; exponent <= Limits::max_exponent;
       ++exponent) {
    for (const int spread : {1, 1, 1, 2, 2, 3, 10, 40}) {
      const auto one = draw<Float>(random, exponent, spread);
      const auto other = draw<Float>(random, exponent, spread);
      ASSERT_EQ(bits_of(sum_of<Float>({one, other})), bits_of(one + other)) << one << " " << other;
    }
  }
}

TEST(WideSum, OfTwoTermsRoundsAsTheProcessorDoes) {
  expect_hardware_sums<float>();
  expect_hardware_sums<double>();
}

TEST(WideSum, IsTheSameInAnyOrder) {
  std::mt19937_64 random(2);
  for (int spread = 1; spread < 300; ++spread) {
    std::vector<double> terms(20);
    for (double& term : terms) term = draw<double>(random, 100, spread);
    for (int i = 0; i < spread % 20; ++i) terms.push_back(-terms[i]);
    ASSERT_EQ(bits_of(sum_of(terms, 1)), bits_of(sum_of(terms, 1 + spread)));
  }
}

TEST(WideSum, RoundsOnceAndOverflowsOnlyAtTheEnd) {
  EXPECT_EQ(sum_of<double>({0x1p95, 1, -0x1p95}), 1);
  EXPECT_EQ(sum_of<double>({0x1p53, 1, 0x1p-40}), 0x1p53 + 2);
  EXPECT_EQ(sum_of<double>({DBL_MAX, DBL_MAX, -DBL_MAX}), DBL_MAX);
  for (int exponent = 0; exponent < 48; ++exponent) {
    const double term = -std::nextafter(std::ldexp(1, exponent), 0);
    ASSERT_EQ(sum_of(std::vector(kMostTermsOfAWideSum, term)), kMostTermsOfAWideSum * term);
  }
}

TEST(WideSum, KeepsInfinitiesNaNsAndTheSignOfZero) {
  EXPECT_EQ(sum_of<double>({1, HUGE_VAL}), HUGE_VAL);
  EXPECT_EQ(sum_of<double>({DBL_MAX, DBL_MAX, -HUGE_VAL}), -HUGE_VAL);
  EXPECT_TRUE(std::isnan(sum_of<double>({HUGE_VAL, -HUGE_VAL})));
  EXPECT_TRUE(std::isnan(sum_of<float>({1, NAN})));
  EXPECT_EQ(bits_of(sum_of<double>({-0.0, -0.0})), bits_of(-0.0));
  EXPECT_EQ(bits_of(sum_of<double>({-0.0, 0.0})), 0U);
  EXPECT_EQ(bits_of(sum_of<double>({-1, 1})), 0U);
}

TEST(MinAndMax, GiveTheSameBitsInEitherOrder) {
  for (const Reduction reduction : {Reduction::min, Reduction::max}) {
    const auto combine = [&](double total, double next) {
      reduce_into(reinterpret_cast<std::byte*>(&total), bytes_of(next), Scalar::f64, reduction);
      return bits_of(total);
    };
    EXPECT_EQ(combine(0.0, -0.0), combine(-0.0, 0.0));
    EXPECT_EQ(combine(std::nan("1"), -std::nan("2")), combine(-std::nan("2"), std::nan("1")));
    EXPECT_EQ(combine(3, std::nan("5")), bits_of(std::nan("5")));
  }
}

}  // namespace
}  // namespace landfall
