#include <gtest/gtest.h>

#include <cstdint>
#include <type_traits>

namespace {

/// Stands in for std::float16_t, which takes C++23.
struct Half {
  std::uint16_t bits;
};

}  // namespace

template <>
struct std::is_floating_point<Half> : std::true_type {};  // NOLINT: as the standard library does.

#include "landfall/team.hpp"

namespace landfall {
namespace {

template <class T>
constexpr bool kReduces = requires(const Team& team, std::span<T> values) {
  team.allreduce(values, Reduction::sum);
};

TEST(Number, IsOnlyWhatAReductionCanCombine) {
  ASSERT_TRUE(std::is_arithmetic_v<Half>);
  EXPECT_FALSE(kReduces<Half>);
  EXPECT_FALSE(kReduces<long double>);
  EXPECT_FALSE(kReduces<bool>);
  EXPECT_TRUE(kReduces<std::int16_t>);
  EXPECT_TRUE(kReduces<float>);
  EXPECT_TRUE(kReduces<double>);
}

}  // namespace
}  // namespace landfall
