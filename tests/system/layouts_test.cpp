// Arrays with strides, boxes, and sides that share their memory.

#include <numeric>

#include "harness.hpp"

namespace landfall::test {
namespace {

using Strides = std::vector<std::int64_t>;
constexpr std::uint64_t kUntouched = 7;

/// Runs `test` on symmetric, private and ordinary memory, and then with ranks that differ in that.
void in_each_memory(Job& job, std::size_t count, const std::function<void(Words)>& test) {
  auto symmetric = job.allocate<std::uint64_t>(count);
  auto own = job.allocate_private<std::uint64_t>(count);
  Sizes ordinary(count);
  const std::array<Words, 3> memories = {symmetric, own, ordinary};
  for (const int kind : {0, 1, 2, job.rank() % 3}) {
    SCOPED_TRACE(kind);
    std::ranges::fill(memories[kind], kUntouched);
    test(memories[kind]);
  }
}

/// Runs it as a blocking call, and then as two steps of a plan, the second of them released early.
void in_each_form(const Team& team, const Exchange& exchange, const std::function<void(int)>& fill,
                  const std::function<void(int)>& check) {
  Plan plan = team.plan(exchange);
  for (int step = 0; step < 3; ++step) {
    fill(step);
    if (step == 2) {
      plan.release();
      if (team.rank() == 0) std::this_thread::sleep_for(milliseconds(3));
    }
    step == 0 ? team.run(exchange) : plan.start();
    plan.wait();
    check(step);
  }
}

TEST(Calls, BoxesTransposeAPencilAndLeaveItsRimAlone) {
  TestJob job;
  const std::uint64_t ranks = job.size();
  const std::uint64_t me = job.rank();
  // Member m has m % 3 + 1 of the rows before, and m % 4 of the columns after.
  Sizes first_row = {0};
  Sizes first_column = {0};
  for (std::uint64_t m = 0; m < ranks; ++m) {
    first_row.push_back(first_row.back() + m % 3 + 1);
    first_column.push_back(first_column.back() + (m + 1) % 4 * 5);
  }
  const auto rows = [&](std::uint64_t m) { return first_row[m + 1] - first_row[m]; };
  const auto columns = [&](std::uint64_t m) { return first_column[m + 1] - first_column[m]; };
  const Sizes before = {40, rows(me), first_column.back()};
  const Sizes after = {40, first_row.back() + 2, columns(me) + 2};
  Sizes sent, from, received, into;  // NOLINT(readability-isolate-declaration)
  for (std::uint64_t m = 0; m < ranks; ++m) {
    sent.insert(sent.end(), {40, rows(me), columns(m)});
    from.insert(from.end(), {0, 0, first_column[m]});
    received.insert(received.end(), {40, rows(m), columns(me)});
    into.insert(into.end(), {0, first_row[m] + 1, 1});
  }
  const std::size_t count = before[0] * before[1] * before[2];
  in_each_memory(job, count + after[0] * after[1] * after[2], [&](Words both) {
    const Words send = both.first(count);
    const Words receive = both.subspan(count);
    const auto value = [](std::uint64_t z, std::uint64_t y, std::uint64_t x, std::uint64_t step) {
      return step << 48 | z << 32 | y << 16 | x;
    };
    in_each_form(
        job.world(),
        make_exchange(Pattern::alltoallv, send, receive, 0, {sent, from, before},
                      {received, into, after}),
        [&](int step) {
          for (std::size_t i = 0; i < count; ++i)
            send[i] = value(i / before[2] / before[1], first_row[me] + i / before[2] % before[1],
                            i % before[2], step);
        },
        [&](int step) {
          for (std::size_t i = 0; i < receive.size(); ++i) {
            const std::uint64_t x = i % after[2];
            const std::uint64_t y = i / after[2] % after[1];
            const bool is_rim = x == 0 || y == 0 || x == after[2] - 1 || y == after[1] - 1;
            ASSERT_EQ(receive[i], is_rim ? kUntouched
                                         : value(i / after[2] / after[1], y - 1,
                                                 first_column[me] + x - 1, step));
          }
        });
  });
}

TEST(Calls, EveryPatternTakesStridedArraysAsItDoesPlainOnes) {
  TestJob job;
  const std::uint64_t block = 12;
  const Sizes counts(job.size(), block);
  const int root = job.size() / 2;
  for (int number = 0; number <= static_cast<int>(Pattern::broadcast); ++number) {
    SCOPED_TRACE(number);
    const auto pattern = static_cast<Pattern>(number);
    const bool sends_each = pattern <= Pattern::alltoallv || pattern == Pattern::scatter ||
                            pattern == Pattern::scatterv;
    const bool receives_each =
        pattern <= Pattern::allgatherv || pattern == Pattern::gather || pattern == Pattern::gatherv;
    Sizes send(block * (sends_each ? job.size() : 1));
    Sizes expected(block * (receives_each ? job.size() : 1));
    fill(send, {job.rank(), 0, number});
    fill(expected, {job.rank(), 1, number});
    const Sizes before = expected;
    job.world().run(make_exchange(pattern, send, expected, root, {counts}, {counts}));

    // In one array, every third word is sent, and the words after those are received backwards.
    const Sizes send_extents = {send.size() / 4, 4};
    const Sizes receive_extents = {expected.size()};
    const Strides forwards = {96, 24};
    const Strides backwards = {-24};
    in_each_memory(job, 3 * block * job.size(), [&](Words words) {
      Sizes wanted(words.begin(), words.end());
      for (std::size_t i = 0; i < send.size(); ++i) wanted[3 * i] = words[3 * i] = send[i];
      for (std::size_t i = 0; i < expected.size(); ++i) {
        const std::size_t at = 3 * (expected.size() - 1 - i) + 1;
        words[at] = before[i];
        wanted[at] = expected[i];
      }
      job.world().run(make_exchange(pattern, words, words.subspan(1), root,
                                    {counts, {}, send_extents, forwards},
                                    {counts, {}, receive_extents, backwards}));
      EXPECT_THAT(words, testing::ElementsAreArray(wanted));
    });
  }
}

TEST(Calls, AnAlltoallRunsInPlace) {
  TestJob job;
  for (const std::size_t block : {1, 80'000 / job.size()}) {
    in_each_memory(job, block * job.size() + 1, [&](Words words) {
      const std::size_t shift = block % 2;  // The sides need not coincide.
      const Words send = words.first(words.size() - 1);
      const Words receive = words.subspan(shift, send.size());
      in_each_form(
          job.world(), make_exchange(Pattern::alltoall, send, receive),
          [&](int step) { fill_alltoall(job.world(), send, step); },
          [&](int step) { EXPECT_TRUE(holds_alltoall(job.world(), receive, step)); });
    });
  }
}

TEST(Calls, ARanksOwnBlockMayBeInPlace) {
  TestJob job;
  in_each_memory(job, 300 * job.size(), [&](Words all) {
    const auto block = [&](int rank) { return all.subspan(300 * rank, 300); };
    const auto expect_all = [&](int step) {
      for (int rank = 0; rank < job.size(); ++rank)
        EXPECT_TRUE(holds(block(rank), {rank, 0, step}));
    };
    const Words own = block(job.rank());
    fill(own, {job.rank(), 0, 1});
    job.world().allgather(own, all);
    expect_all(1);
    fill(own, {job.rank(), 0, 2});
    job.world().gather(own, all, 0);
    if (job.rank() == 0) expect_all(2);
    if (job.rank() != 0) fill(own, {});
    job.world().scatter(all, own, 0);
    EXPECT_TRUE(holds(own, {job.rank(), 0, 2}));
    // From the place of another rank's block.
    fill(block(job.next()), {job.rank(), 0, 3});
    job.world().allgather(block(job.next()), all);
    expect_all(3);
  });
}

TEST(Calls, HalosOfOneArrayRunAtTheSameTime) {
  TestJob job;
  const std::uint64_t side = 10;
  const Sizes extents = {side, side};
  // Each rank passes its last inner row and column on to the next rank's first outer ones.
  const auto boxes = [&](int member, Sizes box) {
    Sizes all(2 * job.size());
    std::ranges::copy(box, all.begin() + 2L * member);
    return all;
  };
  in_each_memory(job, side * side, [&](Words field) {
    const auto plan = [&](const Sizes& size, const Sizes& from, const Sizes& into) {
      return job.world().plan_alltoallv(
          field, {boxes(job.next(), size), boxes(job.next(), from), extents}, field,
          {boxes(job.previous(), size), boxes(job.previous(), into), extents});
    };
    Plan rows = plan({1, side - 2}, {side - 2, 1}, {0, 1});
    Plan columns = plan({side - 2, 1}, {1, side - 2}, {1, 0});
    std::iota(field.begin(), field.end(), 1000 * job.rank());
    rows.start();
    columns.start();
    EXPECT_TRUE(fails(Code::invalid_argument, "overlaps",
                      [&] { job.world().broadcast(field.subspan(side, 1), 0); }));
    columns.wait();
    rows.wait();
    for (std::uint64_t i = 0; i < field.size(); ++i) {
      const auto is_inner = [&](std::uint64_t index) { return index != 0 && index != side - 1; };
      std::uint64_t wanted = 1000 * job.rank() + i;
      if (i / side == 0 && is_inner(i)) wanted = 1000 * job.previous() + i + side * (side - 2);
      if (i % side == 0 && is_inner(i / side)) wanted = 1000 * job.previous() + i + side - 2;
      ASSERT_EQ(field[i], wanted) << i;
    }
  });
}

TEST(Calls, AnAllreduceTakesAStridedArray) {
  TestJob job;
  for (const std::uint64_t count : {3, 200, 9000}) {
    in_each_memory(job, 2 * count, [&](Words words) {
      for (std::size_t i = 0; i < count; ++i) words[2 * i] = i + job.rank();
      job.world().allreduce(std::as_writable_bytes(words), {{}, {}, Sizes{count}, Strides{16}},
                            Scalar::u64, Reduction::max);
      for (std::size_t i = 0; i < words.size(); ++i)
        ASSERT_EQ(words[i], i % 2 == 0 ? i / 2 + job.size() - 1 : kUntouched) << count;
    });
  }
}

}  // namespace
}  // namespace landfall::test
