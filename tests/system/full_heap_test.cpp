// Rank 0's heap runs full at each allocation of a call in turn. The call must then leave no trace,
// or end the job with an error that says why.

#include <malloc.h>

#include <cstdlib>

#include "base/scope_exit.hpp"
#include "harness.hpp"

namespace {

thread_local long allocations_left = -1;  ///< Until the heap is full. Negative if it never is.
thread_local std::size_t freed_since = 0;
thread_local bool has_refused = false;
thread_local bool is_contested = false;  ///< As if another thread took all that is freed.

void fill_heap(bool contested) {
  allocations_left = 0;
  freed_since = 0;
  has_refused = true;
  is_contested = contested;
}

}  // namespace

// Visible, or the library would keep the usual ones.
[[gnu::visibility("default")]] void* operator new(std::size_t bytes) {
  if (allocations_left == 0 && (is_contested || bytes > freed_since)) {
    has_refused = true;
    throw std::bad_alloc();
  }
  if (allocations_left == 0) freed_since -= bytes;
  if (allocations_left > 0) --allocations_left;
  return std::malloc(bytes);
}

[[gnu::visibility("default"), gnu::noinline]] void operator delete(void* block) noexcept {
  if (has_refused) freed_since += malloc_usable_size(block);
  std::free(block);
}

[[gnu::visibility("default")]] void operator delete(void* block, std::size_t /*bytes*/) noexcept {
  operator delete(block);
}

namespace landfall::test {
namespace {

class FullHeap : public testing::Test {
 protected:
  void TearDown() override { is_contested = false; }

  /// Runs `body` in one job after another, and grants the calls that it gives to attempt()
  /// `stride` more allocations each time, until they have all that they ask for.
  void sweep(int stride, const std::function<void(Job&)>& body) {
    for (bool goes_on = true; goes_on; granted_ += stride) {
      has_refused = false;
      try {
        Job job(bootstrap());
        body(job);
        goes_on = job.world().allreduce(has_refused ? 1 : 0, Reduction::max) != 0;
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("ran out of memory")) << granted_;
        EXPECT_EQ(error.code(), Code::rank_aborted);
      }
    }
  }

  void attempt(const Job& job, const auto& call) const {
    if (job.rank() != 0) return call();
    freed_since = 0;
    allocations_left = granted_;
    try {
      const ScopeExit makes_room([] { allocations_left = -1; });
      return call();
    } catch (const std::bad_alloc&) {
      EXPECT_NO_THROW(job.check()) << "the end of the job deserves an Error";
    } catch (const Error& error) {
      if (error.code() != Code::out_of_memory) throw;
    }
    call();
  }

 private:
  long granted_ = 0;
};

TEST_F(FullHeap, InAPutOrAGet) {
  sweep(1, [&](Job& job) {
    Sizes mine(4096, 7);
    auto heap = job.allocate<std::uint64_t>(mine.size());
    attempt(job, [&] { job.put(heap.data(), mine, 1 - job.rank()); });
    job.world().barrier();
    Sizes back(2 * mine.size());
    attempt(job, [&] { job.get(std::span(back).first(mine.size()), heap.data(), 1 - job.rank()); });
    EXPECT_EQ(std::ranges::count(back, 7), mine.size());
  });
}

TEST_F(FullHeap, InAPlan) {
  sweep(1, [&](Job& job) {
    Sizes send(8);
    Sizes receive(send.size());
    fill_alltoall(job.world(), send, 1);
    Plan plan = job.world().plan_alltoall(send, receive);
    plan.release();
    job.world().barrier();
    attempt(job, [&] { plan.start(); });
    attempt(job, [&] { plan.wait(); });
    EXPECT_TRUE(holds_alltoall(job.world(), receive, 1));
  });
}

TEST_F(FullHeap, WhileItsExceptionUnwinds) {
  for (const std::string what : {"its Job", "a started plan"}) {
    for (const bool contested : {false, true}) {
      const auto run = [&] {
        Job job(bootstrap());
        std::optional<Plan> plan;
        if (what != "its Job") plan = job.world().plan({});
        if (job.rank() != 0) {
          EXPECT_TRUE(fails(Code::rank_aborted, "unwound " + what, [&] { job.world().barrier(); }));
          return;
        }
        if (plan) plan->start();
        fill_heap(contested);
        throw std::bad_alloc();
      };
      try {
        run();
      } catch (const std::bad_alloc&) {
        allocations_left = -1;
      }
    }
  }
}

TEST_F(FullHeap, AfterTheEnd) {
  const ScopeExit makes_room([] { allocations_left = -1; });
  Job job(bootstrap());
  Plan plan = job.world().plan({});
  if (job.rank() != 0) {
    EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.world().barrier(); }));
    return;
  }
  plan.start();
  job.abort("enough");
  fill_heap(true);
  EXPECT_THROW(plan.wait(), std::bad_alloc);
  allocations_left = -1;
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { plan.wait(); }));
  fill_heap(true);  // For the destructors.
}

TEST_F(FullHeap, InTheDestructorsOfTeams) {
  TestJob job;
  std::vector<Team> teams;
  while (teams.size() < 9) teams.push_back(copy_of_world(job));
  fill_heap(true);
  teams.clear();
  allocations_left = -1;
  expect_working(copy_of_world(job));
}

TEST_F(FullHeap, InACheckpoint) {
  sweep(53, [&](Job& job) {
    Sizes state(8, 7);
    attempt(job, [&] { job.checkpoint(1, state); });
    std::ranges::fill(state, 0);
    EXPECT_EQ(job.restore(state), 1);
    EXPECT_EQ(state, Sizes(8, 7));
  });
}

TEST_F(FullHeap, InAnAbort) {
  Job job(bootstrap());
  job.world().barrier();
  if (job.rank() == 0) {
    has_refused = true;  // So what it frees is room again.
    attempt(job, [&] { job.abort("the model has no memory left"); });
  }
  EXPECT_TRUE(fails(Code::rank_aborted, "no memory left", [&] { job.world().barrier(); }));
}

TEST_F(FullHeap, InASplit) {
  sweep(4, [&](Job& job) {
    std::optional<Team> team;
    attempt(job, [&] { team = job.world().split(0, 0); });
    expect_working(team.value());
  });
}

TEST_F(FullHeap, InAResize) {
  sweep(10, [&](Job& job) {
    Allocation block = job.allocate_bytes(50);
    const Allocation in_the_way = job.allocate_bytes(50);
    attempt(job, [&] { job.reallocate_bytes(block, 5000); });
    expect_working(job.world());
  });
}

}  // namespace
}  // namespace landfall::test
