#pragma once

#include <gmock/gmock.h>

#include <chrono>
#include <functional>
#include <landfall/landfall.hpp>
#include <string>
#include <thread>
#include <vector>

// Every rank of a `landfall run` runs the same tests in the same order. Each test forms its own
// job.

namespace landfall::test {

using std::chrono::milliseconds;
using Words = std::span<std::uint64_t>;
using Sizes = std::vector<std::uint64_t>;

/// The launcher's bootstrap, but it keeps failures from the launcher, since tests provoke them.
std::unique_ptr<Bootstrap> bootstrap();

/// A job that must end well.
class TestJob : public Job {
 public:
  TestJob() : Job(bootstrap()) {}
  ~TestJob();

  int next() const { return (rank() + 1) % size(); }
  int previous() const { return (rank() + size() - 1) % size(); }
};

/// Sets an environment variable until the end of the scope.
class Setting {
 public:
  Setting(const char* variable, const std::string& value);
  Setting(const Setting&) = delete;
  Setting& operator=(const Setting&) = delete;
  ~Setting();

 private:
  const char* variable_;
  std::string before_;
};

/// Names a block: every byte of it depends on all three and on its position.
struct Label {
  int source = 0;
  int target = 0;
  int step = 0;
};

void fill_bytes(std::span<std::byte> block, Label label);
testing::AssertionResult holds_bytes(std::span<const std::byte> block, Label label);

template <Elements R>
void fill(R&& block, Label label) {
  fill_bytes(std::as_writable_bytes(std::span(block)), label);
}

template <Elements R>
testing::AssertionResult holds(const R& block, Label label) {
  return holds_bytes(std::as_bytes(std::span(block)), label);
}

/// For buffers with one even block for each member of a team.
void fill_alltoall(const Team& team, Words send, int step);
testing::AssertionResult holds_alltoall(const Team& team, Words receive, int step);
Team copy_of_world(const Job& job);
/// Runs a checked alltoall, which shows that the team is usable.
void expect_working(const Team& team, int step = 0);

/// Aborts the job, but only once every rank has come this far.
inline void end_together(Job& job) {
  job.world().barrier();
  job.abort("on purpose");
}

/// Whether `call` throws an Error with `code` whose text has `words`.
testing::AssertionResult fails(Code code, std::string_view words,
                               const std::function<void()>& call);

/// Whether `condition` comes to hold within half a minute.
bool eventually(const std::function<bool()>& condition);

}  // namespace landfall::test
