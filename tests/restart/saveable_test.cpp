#include <gtest/gtest.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "landfall/job.hpp"

namespace landfall {
namespace {

template <class T>
constexpr bool kSaves = requires(Job& job, T array) {
  job.checkpoint(1, array);
};
template <class T>
constexpr bool kRestores = requires(Job& job) {
  job.restore(std::declval<T>());
};

TEST(Saveable, IsNoArrayOfAddresses) {
  EXPECT_FALSE(kSaves<std::vector<std::span<double>>>);
  EXPECT_FALSE(kSaves<std::vector<std::string_view>>);
  EXPECT_FALSE(kSaves<std::vector<double*>>);
  EXPECT_FALSE((kSaves<std::vector<std::array<double*, 2>>>));
  EXPECT_FALSE(kRestores<std::vector<std::span<double>>&>);
  EXPECT_TRUE((kSaves<std::vector<std::array<double, 3>>>));
  EXPECT_TRUE(kSaves<std::span<const double>>);
  EXPECT_TRUE(kSaves<std::string>);
}

TEST(Saveable, IsNotRestoredIntoATemporary) {
  EXPECT_FALSE(kRestores<double>);
  EXPECT_FALSE(kRestores<std::vector<double>>);
  EXPECT_TRUE(kRestores<double&>);
  EXPECT_TRUE(kRestores<std::vector<double>&>);
  EXPECT_TRUE(kRestores<std::span<double>>);
}

}  // namespace
}  // namespace landfall
