// Plans whose blocks leave in slabs, before start().

#include "harness.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kUnwritten = 7;

// ThreadSanitizer leaves a rank no gate. Lanes then land blocks in a copy, where nobody can watch.
bool ordinary_memory_lands_in_a_copy() {
#ifdef __SANITIZE_THREAD__
  const char* driver = std::getenv("LANDFALL_DRIVER");
  return driver == nullptr || std::string_view(driver) != "ranks";
#else
  return false;
#endif
}

std::uint64_t word_of(int source, int target, int step, std::uint64_t index) {
  return (((source * 100 + target) * std::uint64_t{100} + step) << 32) + index;
}

/// An alltoall whose blocks are the columns of an array, or its rows if it has no `gaps`.
struct Slabs {
  Slabs(Job& of, std::uint64_t elements, bool is_private, bool has_gaps)
      : job(of),
        count(elements),
        gaps(has_gaps),
        own(job.allocate_private<std::uint64_t>(is_private ? 2 * count * job.size() : 1)),
        ordinary(is_private ? 0 : 2 * count * job.size()),
        send((is_private ? Words(own) : Words(ordinary)).first(count * job.size())),
        receive((is_private ? Words(own) : Words(ordinary)).last(count * job.size())),
        plan(make_plan()) {}

  Plan make_plan() const {
    const Sizes extents = {static_cast<std::uint64_t>(job.size()), count};
    const std::vector<std::int64_t> strides = {8, 8 * job.size()};
    const Layout columns{.extents = extents, .byte_strides = strides};
    return job.world().plan(
        make_exchange(Pattern::alltoall, send, receive, 0, gaps ? columns : Layout{}));
  }
  void fill(int step, std::uint64_t from, std::uint64_t to) const {
    for (int target = 0; target < job.size(); ++target) {
      for (std::uint64_t i = from; i < to; ++i)
        send[gaps ? i * job.size() + target : target * count + i] =
            word_of(job.rank(), target, step, i);
    }
  }
  std::uint64_t count_wrong(int step) const {
    std::uint64_t wrong = 0;
    for (std::uint64_t i = 0; i < receive.size(); ++i)
      wrong +=
          receive[i] != word_of(static_cast<int>(i / count), job.rank(), step, i % count) ? 1 : 0;
    return wrong;
  }
  /// Races with the library on purpose.
  [[gnu::no_sanitize("thread")]] bool has_landed(int source, int step, std::uint64_t index) const {
    const volatile std::uint64_t* word = &receive.data()[source * count + index];
    return *word == word_of(source, job.rank(), step, index);
  }

  Job& job;
  std::uint64_t count;
  bool gaps;
  Buffer<std::uint64_t> own;
  Sizes ordinary;
  Words send;
  Words receive;
  Plan plan;
};

TEST(Ready, OnlyMarkedElementsLeave) {
  TestJob job;
  for (const std::uint64_t count : {1, 5, 1001, 50'021}) {
    for (int form = 0; form < 4; ++form) {
      SCOPED_TRACE(testing::Message() << count << " elements in form " << form);
      Slabs it(job, count, form % 2 == 0, form / 2 == 0);
      for (int step = 0; step < 3; ++step) {
        const int slabs = 1 + (job.rank() + step) % 3 * 3;
        for (int done = 1; done <= slabs; ++done) {
          it.fill(step, count * (done - 1) / slabs, count * done / slabs);
          done < slabs ? it.plan.ready(done, slabs) : it.plan.start();
          if (done % 2 == 1) std::this_thread::sleep_for(milliseconds(2));
        }
        it.plan.wait();
        EXPECT_EQ(it.count_wrong(step), 0);
      }
    }
  }
}

TEST(Ready, TheMarkedShareLandsWithoutFurtherCalls) {
  TestJob job;
  const int stranger = (job.rank() + job.size() / 2) % job.size();
  for (const auto& [is_private, receives_privately] :
       {std::pair(false, false), {false, true}, {true, true}}) {
    if (!receives_privately && ordinary_memory_lands_in_a_copy()) continue;
    Slabs it(job, 40'000, is_private, false);
    auto area = job.allocate_private<std::uint64_t>(it.receive.size());
    if (receives_privately != is_private) it.receive = area;
    Plan plan = it.make_plan();
    it.fill(1, 0, it.count);
    plan.release();
    std::this_thread::sleep_for(milliseconds(2));  // A part that follows sooner may be kept back.
    for (int call = 0; call < 50; ++call) plan.ready(0, 4);  // The progress thread withdraws.
    plan.ready(3, 4);
    EXPECT_TRUE(eventually([&] { return it.has_landed(stranger, 1, 29'999); }));
    EXPECT_FALSE(it.has_landed(stranger, 1, 30'000));
    job.world().barrier();
    plan.start();
    plan.wait();
    EXPECT_EQ(it.count_wrong(1), 0);
  }
}

TEST(Ready, AnEarlierGetLandsFirstAndALaterIsRefused) {
  TestJob job;
  Slabs it(job, 40'000, true, false);
  auto shown = job.allocate<std::uint64_t>(it.send.size());
  const int stranger = (job.rank() + job.size() / 2) % job.size();
  for (std::uint64_t i = 0; i < shown.size(); ++i)
    shown[i] = word_of(stranger, static_cast<int>(i / it.count), 1, i % it.count);
  std::ranges::fill(it.send, kUnwritten);
  it.plan.release();
  job.world().barrier();
  std::this_thread::sleep_for(milliseconds(2));  // So that the first part is not kept back.
  job.start_get(it.send, shown.data(), stranger);
  it.plan.ready(1, 2);
  EXPECT_TRUE(fails(Code::invalid_argument, "`destination` lies in the `send` of a plan",
                    [&] { job.start_get(it.send.last(1), shown.data(), stranger); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "`old` lies in the `send` of a plan", [&] {
    job.start_atomic(Atomic::add, shown.data(), 8, 0, 0, stranger, it.send.data());
  }));
  it.plan.start();
  it.plan.wait();
  EXPECT_EQ(it.count_wrong(1), 0);
  job.world().barrier();
}

TEST(Ready, MisuseIsRefusedAndChangesNothing) {
  TestJob job;
  Slabs it(job, 1000, false, false);
  const auto refuses = [&](int done, int all, std::string_view words) {
    return fails(Code::invalid_argument, words, [&] { it.plan.ready(done, all); });
  };
  it.fill(1, 0, it.count);
  for (const auto& [done, all] : {std::pair(-1, 2), {2, 2}, {3, 2}, {0, 0}, {-2, -1}})
    EXPECT_TRUE(refuses(done, all, "0 <= done < all"));
  Plan back = job.world().plan_alltoall(it.receive, it.send);
  it.plan.release();
  it.plan.ready(INT_MAX - 2, INT_MAX - 1);
  it.plan.ready(INT_MAX - 1, INT_MAX);
  EXPECT_TRUE(refuses(INT_MAX - 2, INT_MAX - 1, "is less than"));
  EXPECT_TRUE(fails(Code::invalid_argument, "`receive` overlaps", [&] { back.release(); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "`send` overlaps", [&] { back.ready(1, 2); }));
  for (Words buffer : {it.send, it.receive})
    EXPECT_TRUE(fails(Code::invalid_argument, "restore: array 1 of 1 overlaps",
                      [&] { job.restore(buffer); }));
  it.plan.start();
  EXPECT_TRUE(refuses(1, 2, "the plan is started"));
  it.plan.wait();
  EXPECT_EQ(it.count_wrong(1), 0);
  it.plan.ready(0, 1);  // The next step counts from 0 again.

  Sizes other(it.send.size());
  Plan once = job.world().start(make_exchange(Pattern::alltoall, it.send, other));
  EXPECT_TRUE(fails(Code::invalid_argument, "runs only once", [&] { once.ready(1, 2); }));
}

TEST(Ready, ADestroyedPlanTakesItsSlabsBack) {
  TestJob job;
  for (const bool is_private : {false, true}) {
    Slabs it(job, 40'000, is_private, false);
    it.plan.release();
    std::this_thread::sleep_for(milliseconds(2));
    it.plan.ready(9, 10);
    if (job.rank() % 3 == 0) {
      it.plan.start();
      EXPECT_TRUE(fails(Code::mismatch, "", [&] { it.plan.wait(); }));
    }
  }
  expect_working(job.world());
}

}  // namespace
}  // namespace landfall::test
