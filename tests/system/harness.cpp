#include "harness.hpp"

#include <cstdlib>
#include <numeric>

#include "base/hash.hpp"
#include "settings/settings.hpp"

namespace landfall::test {
namespace {

class Discreet final : public Bootstrap {
 public:
  int rank() const override { return launcher_->rank(); }
  int size() const override { return launcher_->size(); }
  std::vector<std::string> allgather(std::string_view mine) override {
    return launcher_->allgather(mine);
  }
  void report(const Error& /*error*/) noexcept override {}

 private:
  std::unique_ptr<Bootstrap> launcher_ = detect_bootstrap();
};

std::uint64_t seed_of(Label label) { return hash_of(label.source, label.target, label.step); }

std::byte byte_at(std::uint64_t seed, std::size_t index) {
  return static_cast<std::byte>(scramble(seed + index / 8) >> index % 8 * 8);
}

Words block_of(const Team& team, Words all, int member) {
  const std::size_t count = all.size() / team.size();
  return all.subspan(member * count, count);
}

}  // namespace

std::unique_ptr<Bootstrap> bootstrap() { return std::make_unique<Discreet>(); }

TestJob::~TestJob() {
  if (std::uncaught_exceptions() != 0) return;
  EXPECT_NO_THROW(leave());
}

Setting::Setting(const char* variable, const std::string& value)
    : variable_(variable), before_(environment_value(variable).value_or("")) {
  setenv(variable, value.c_str(), 1);
}

Setting::~Setting() { setenv(variable_, before_.c_str(), 1); }

void fill_bytes(std::span<std::byte> block, Label label) {
  const std::uint64_t seed = seed_of(label);
  for (std::size_t i = 0; i < block.size(); ++i) block[i] = byte_at(seed, i);
}

testing::AssertionResult holds_bytes(std::span<const std::byte> block, Label label) {
  const std::uint64_t seed = seed_of(label);
  for (std::size_t i = 0; i < block.size(); ++i) {
    if (block[i] == byte_at(seed, i)) continue;
    return testing::AssertionFailure()
           << "byte " << i << " of " << block.size() << " from " << label.source << " to "
           << label.target << " in step " << label.step << " is wrong";
  }
  return testing::AssertionSuccess();
}

void fill_alltoall(const Team& team, Words send, int step) {
  for (int to = 0; to < team.size(); ++to) {
    fill(block_of(team, send, to), {team.world_rank(team.rank()), team.world_rank(to), step});
  }
}

testing::AssertionResult holds_alltoall(const Team& team, Words receive, int step) {
  for (int from = 0; from < team.size(); ++from) {
    const Label label{team.world_rank(from), team.world_rank(team.rank()), step};
    if (auto result = holds(block_of(team, receive, from), label); !result) return result;
  }
  return testing::AssertionSuccess();
}

Team copy_of_world(const Job& job) {
  std::vector<int> everybody(job.size());
  std::iota(everybody.begin(), everybody.end(), 0);
  return job.world().subset(everybody);
}

void expect_working(const Team& team, int step) {
  Sizes send(300 * team.size());
  Sizes receive(send.size());
  fill_alltoall(team, send, step);
  team.alltoall(send, receive);
  EXPECT_TRUE(holds_alltoall(team, receive, step));
}

testing::AssertionResult fails(Code code, std::string_view words,
                               const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    const bool says_so = std::string_view(error.what()).find(words) != std::string_view::npos;
    if (error.code() == code && says_so) return testing::AssertionSuccess();
    return testing::AssertionFailure() << to_string(error.code()) << ": " << error.what();
  }
  return testing::AssertionFailure() << "the call succeeded";
}

bool eventually(const std::function<bool()>& condition) {
  for (int tries = 0; tries < 30'000; ++tries) {
    if (condition()) return true;
    std::this_thread::sleep_for(milliseconds(1));
  }
  return false;
}

}  // namespace landfall::test

/// With the argument `interleaved`, ranks are dealt to three nodes in turn.
int main(int argc, char** argv) {
  const int rank = landfall::test::bootstrap()->rank();
  GTEST_FLAG_SET(brief, rank != 0);
  testing::InitGoogleTest(&argc, argv);
  if (argc > 1 && std::string_view(argv[1]) == "interleaved") {
    setenv("LANDFALL_NODE", std::to_string(rank % 3).c_str(), 1);
  }
  const int failed = RUN_ALL_TESTS();
  return testing::UnitTest::GetInstance()->test_to_run_count() == 0 ? 1 : failed;
}
