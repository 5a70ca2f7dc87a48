#include <bit>
#include <cfenv>
#include <cmath>
#include <limits>
#include <mutex>

#include "base/hash.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

/// One value, the most that travel in a vote and one more, and enough for several slices.
template <class T>
constexpr std::array<std::size_t, 4> kCounts = {1, 1024 / sizeof(T), 1024 / sizeof(T) + 1,
                                                50'008 / sizeof(T)};

/// Integers use their whole range, so sums wrap. Floats are whole, so any order gives one sum.
template <class T>
T value_of(int rank, std::size_t index) {
  const std::uint64_t draw = hash_of(rank, index);
  if constexpr (std::is_integral_v<T>) return static_cast<T>(draw);
  return static_cast<T>(static_cast<std::int16_t>(draw));
}

template <class T>
T expected(Reduction reduction, int ranks, std::size_t index) {
  T total = value_of<T>(0, index);
  for (int rank = 1; rank < ranks; ++rank) {
    const T value = value_of<T>(rank, index);
    if (reduction != Reduction::sum) {
      total = reduction == Reduction::min ? std::min(total, value) : std::max(total, value);
    } else if constexpr (std::is_integral_v<T>) {
      __builtin_add_overflow(total, value, &total);
    } else {
      total += value;
    }
  }
  return total;
}

template <class T>
void check_type(const Team& team) {
  for (int turn = 0; const std::size_t count : kCounts<T>) {
    for (const Reduction reduction : {Reduction::sum, Reduction::min, Reduction::max}) {
      // Every reduction for a single value, and one for each longer count.
      if (count != 1 && static_cast<int>(reduction) != turn % 3) continue;
      std::vector<T> values(count);
      std::vector<T> wanted(count);
      for (std::size_t i = 0; i < count; ++i) {
        values[i] = value_of<T>(team.rank(), i);
        wanted[i] = expected<T>(reduction, team.size(), i);
      }
      team.allreduce(values, reduction);
      EXPECT_TRUE(values == wanted) << count << " values of " << sizeof(T) << " bytes";
    }
    ++turn;
  }
}

template <class... Types>
void check_types(const Team& team) {
  (check_type<Types>(team), ...);
}

TEST(Calls, AllreduceOfEveryType) {
  TestJob job;
  check_types<std::int8_t, std::int16_t, std::int32_t, std::int64_t, std::uint8_t, std::uint16_t,
              std::uint32_t, std::uint64_t, float, double>(job.world());
  EXPECT_EQ(job.world().allreduce(1, Reduction::sum), job.size());
  job.world().allreduce(std::span<int>(), Reduction::sum);
}

TEST(Calls, AllreduceKeepsANaNFromAnyRank) {
  TestJob job;
  for (const std::size_t count : {32, 100, 3000}) {
    auto values = job.allocate<double>(count);
    for (const Reduction reduction : {Reduction::sum, Reduction::min, Reduction::max}) {
      std::ranges::fill(values, 1.0);
      values[job.rank()] = std::numeric_limits<double>::quiet_NaN();
      job.world().allreduce(values, reduction);
      for (int i = 0; i < std::ssize(values); ++i) EXPECT_EQ(std::isnan(values[i]), i < job.size());
    }
  }
}

/// A sum of these depends on the order of its terms.
double wild_value(int rank, std::size_t index) {
  Random random(hash_of(rank, index));
  const double size = std::exp(30 * random.fraction());
  return size * (random.fraction() - .5);
}

TEST(Calls, AllreduceAddsInRankOrderInOneStepOrTwo) {
  TestJob job;
  const std::size_t most_in_one_step =
      ((job.nodes() == 1 ? 64 : 256) << 10) / job.size() / sizeof(double);
  for (const std::size_t count : {most_in_one_step, most_in_one_step + 1}) {
    std::vector<double> values(count);
    std::vector<double> wanted(count);
    for (std::size_t i = 0; i < count; ++i) {
      values[i] = wild_value(job.rank(), i);
      for (int rank = 0; rank < job.size(); ++rank) wanted[i] += wild_value(rank, i);
    }
    const std::uint64_t before = job.last_step().step;
    job.world().allreduce(values, Reduction::sum);
    EXPECT_EQ(job.last_step().step - before, count == most_in_one_step ? 1 : 2);
    EXPECT_TRUE(values == wanted) << count << " values";
  }
}

/// A digest of sums whose last bits depend on the order of the terms.
std::uint64_t digest_of_sums(int late_rank) {
  TestJob job;
  std::uint64_t digest = 0;
  for (const std::size_t count : {32, 100, 3000}) {
    std::vector<double> values(count);
    for (std::size_t i = 0; i < count; ++i) values[i] = wild_value(job.rank(), i);
    if (job.rank() == late_rank % job.size()) std::this_thread::sleep_for(milliseconds(20));
    job.world().allreduce(values, Reduction::sum);
    for (const double value : values) digest = hash_of(digest, std::bit_cast<std::uint64_t>(value));
  }
  EXPECT_EQ(job.world().allreduce(digest, Reduction::min), digest);
  return digest;
}

TEST(Calls, AllreduceGivesTheSameBitsOnEveryRankAndInEveryRun) {
  EXPECT_EQ(digest_of_sums(0), digest_of_sums(8));
}

/// The second team has the world's ranks in another order, and so its members on other nodes.
TEST(Calls, AllreduceGivesTheSameBitsWhereverTheMembersRun) {
  TestJob job;
  const auto results = [](const Team& team) {
    std::vector<std::uint64_t> bits;
    for (const std::size_t count : {1, 32, 33, 128, 129}) {
      std::vector<double> values(count);
      for (std::size_t i = 0; i < count; ++i) values[i] = wild_value(team.rank(), i);
      std::vector<float> singles(values.begin(), values.end());
      team.allreduce(values, Reduction::sum);
      team.allreduce(singles, Reduction::sum);
      values.insert(values.end(), singles.begin(), singles.end());
      for (const double value : values) bits.push_back(std::bit_cast<std::uint64_t>(value));
    }
    for (const Reduction reduction : {Reduction::min, Reduction::max}) {
      const double zero = team.allreduce(team.rank() % 2 == 0 ? 0.0 : -0.0, reduction);
      bits.push_back(std::bit_cast<std::uint64_t>(zero));
    }
    return bits;
  };
  const std::optional<Team> shuffled = job.world().split(0, job.rank() % 3);
  EXPECT_TRUE(shuffled && results(*shuffled) == results(job.world()));
}

TEST(Calls, AllreduceIgnoresTheFloatingPointModeAndLeavesItAlone) {
  TestJob job;
  for (const std::size_t count : {32, 100, 500, 40'000}) {
    std::vector<double> wanted(count);
    for (std::size_t i = 0; i < count; ++i) wanted[i] = wild_value(job.rank(), i);
    std::vector<double> values = wanted;
    job.world().allreduce(wanted, Reduction::sum);
    const int mode = job.node() % 2 == 0 ? FE_UPWARD : FE_TOWARDZERO;
    std::fesetround(mode);
    job.world().allreduce(values, Reduction::sum);
    EXPECT_EQ(std::fegetround(), mode);
    std::fesetround(FE_TONEAREST);
    EXPECT_TRUE(values == wanted) << count << " values";
  }
}

#ifdef __SSE__
TEST(Calls, AllreduceKeepsSubnormalsWhereTheProgramFlushesThem) {
  constexpr unsigned kFlushAndTakeAsZero = 0x8040;
  TestJob job;
  const unsigned before = __builtin_ia32_stmxcsr();
  __builtin_ia32_ldmxcsr(before | kFlushAndTakeAsZero);
  const auto mine = std::bit_cast<float>(job.rank() + 1);
  const float sum = job.world().allreduce(mine, Reduction::sum);
  const float most = job.world().allreduce(mine, Reduction::max);
  __builtin_ia32_ldmxcsr(before);
  EXPECT_EQ(std::bit_cast<int>(sum), job.size() * (job.size() + 1) / 2);
  EXPECT_EQ(std::bit_cast<int>(most), job.size());
}
#endif

/// Eight members cut so many words into five slices. Ranks 2, 5 and 7 get none, so they wait for
/// nobody in the first step. Ranks 2 and 5 are alone on their nodes.
constexpr std::size_t kFiveSlices = 4200;
constexpr std::array kOddOnes = {0, 2, 7};

TEST(FewSlices, FindEveryMismatchAndChangeNoValue) {
  TestJob job;
  const Team& world = job.world();
  Sizes values(kFiveSlices, 1);
  const auto sum = [&](std::size_t count) {
    world.allreduce(std::span(values).first(count), Reduction::sum);
  };
  const std::vector<std::pair<const char*, std::function<void()>>> other_calls = {
      {"the operation", [&] { world.barrier(); }},
      {"the operation", [&] { world.broadcast(values, job.rank()); }},
      {"`reduction`", [&] { world.allreduce(values, Reduction::max); }},
      {"`values`", [&] { sum(1); }},
      {"`values`", [&] { sum(1000); }},
      {"`values`", [&] { sum(kFiveSlices - 1); }}};
  for (const int odd_one : kOddOnes) {
    for (const auto& other : other_calls) {
      EXPECT_TRUE(fails(Code::mismatch, other.first,
                        [&] { job.rank() == odd_one ? other.second() : sum(kFiveSlices); }));
    }
  }
  sum(kFiveSlices);
  EXPECT_EQ(std::ranges::count(values, job.size()), kFiveSlices);
}

TEST(FewSlices, IncludeThePutsOfAMemberThatEntersLast) {
  TestJob job;
  auto values = job.allocate<std::uint64_t>(kFiveSlices);
  const Sizes ones(kFiveSlices, 1);
  for (const int late : kOddOnes) {
    std::ranges::fill(values, 0);
    std::once_flag once;
    const auto meet = [&] { std::call_once(once, [] { bootstrap()->allgather(""); }); };
    job.while_waiting(meet);
    if (job.rank() == late) meet(), job.put(values.data(), ones, 5);
    job.world().allreduce(values, Reduction::sum);
    job.while_waiting({});
    EXPECT_EQ(std::ranges::count(values, 1), kFiveSlices);
  }
}

TEST(Calls, AllreduceSumsComplexNumbers) {
  TestJob job;
  const auto size = static_cast<float>(job.size());
  for (const std::size_t count : {1, 16, 17, 30'001}) {
    std::vector values(count, std::complex(1.0F, static_cast<float>(job.rank())));
    job.world().allreduce(values, Reduction::sum);
    EXPECT_EQ(std::ranges::count(values, std::complex(size, size * (size - 1) / 2)), count);
  }
  const std::complex one(1.0, -1.0);
  EXPECT_EQ(job.world().allreduce(one, Reduction::sum), one * double{size});
  EXPECT_TRUE(fails(Code::invalid_argument, "only a sum",
                    [&] { std::ignore = job.world().allreduce(one, Reduction::max); }));
}

template <class T>
void check_places(const Team& team, Reduction reduction, std::size_t count) {
  const auto located = [](int rank, std::size_t index) {
    return Located<T>{static_cast<T>(value_of<std::int8_t>(rank, index) % 3),
                      value_of<std::int64_t>(rank, index)};
  };
  std::vector<Located<T>> values(count);
  std::vector<Located<T>> wanted(count);
  for (std::size_t i = 0; i < count; ++i) {
    values[i] = wanted[i] = located(team.rank(), i);
    for (int rank = 0; rank < team.size(); ++rank) {
      const auto [value, place] = located(rank, i);
      if (value == wanted[i].value ? place < wanted[i].place
                                   : (value < wanted[i].value) == (reduction == Reduction::min))
        wanted[i] = {value, place};
    }
  }
  team.allreduce(values, reduction);
  EXPECT_TRUE(values == wanted) << count;
}

TEST(Calls, AllreduceGivesThePlaceOfAnExtreme) {
  TestJob job;
  const Team& world = job.world();
  const int last = job.size() - 1;
  for (const Reduction reduction : {Reduction::min, Reduction::max}) {
    check_places<double>(world, reduction, reduction == Reduction::min ? 64 : 65);
    check_places<std::int64_t>(world, reduction, reduction == Reduction::min ? 5'001 : 64);
    const double value = job.rank() == last ? std::nan("") : job.rank();
    EXPECT_EQ(world.allreduce(Located<double>{value, job.rank()}, reduction).place, last);
  }
  const Located<double> zero{job.rank() == last ? -0.0 : 0.0, job.rank()};
  EXPECT_EQ(world.allreduce(zero, Reduction::min).place, last);
  EXPECT_TRUE(fails(Code::invalid_argument, "only a min and a max",
                    [&] { std::ignore = world.allreduce(zero, Reduction::sum); }));
}

/// P5. The victim may have voted in the first step, so only the second shows that it is gone.
TEST(FewSlices, FailOnAllIfAMemberEndsBeforeTheLastEnters) {
  for (const int victim : kOddOnes) {
    Job job(bootstrap());
    std::once_flag once;
    const auto meet = [&] {
      std::call_once(once, [&] {
        if (job.rank() == victim) job.abort("it has entered");
        bootstrap()->allgather("");
      });
    };
    job.world().barrier();
    bootstrap()->allgather("");
    job.while_waiting(meet);
    if (job.rank() == 5) meet();
    Sizes values(kFiveSlices);
    EXPECT_TRUE(fails(Code::rank_aborted, "it has entered",
                      [&] { job.world().allreduce(values, Reduction::sum); }));
    meet();
  }
}

}  // namespace
}  // namespace landfall::test
