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

template <class T>
constexpr int kCallsThatTake =
    int{kSaves<T>} + int{kSaves<std::vector<T>>} + int{kRestores<T&>} + int {
  requires(Job & job, std::vector<T> values) { job.world().broadcast(values, 0); }  // namespace
}  // namespace landfall
+ int {
  requires(Job & job, std::vector<T> values) { job.world().alltoall(values, values); }
}
+ int {
  requires(Job & job, std::vector<T> values) { job.world().plan_allgather(values, values); }
}
+ int {
  requires(Job & job, std::vector<T> values) { job.put(values.data(), values, 0); }
}
+ int{requires(Job & job, std::vector<T> values){job.start_get(values, values.data(), 0);
}  // namespace
};  // namespace landfall

TEST(Saveable, IsNoStructWithAPointerAndNeitherIsWhatIsSent) {
  struct Plain {
    int count;
    std::array<double, 3> values;
  };
  struct Pointing {
    int count;
    double* values;
  };
  EXPECT_EQ(kCallsThatTake<Plain>, 8);
  EXPECT_EQ(kCallsThatTake<Pointing>, 0);
  EXPECT_TRUE(kSaves<decltype(std::as_bytes(std::span<Pointing>()))>);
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
