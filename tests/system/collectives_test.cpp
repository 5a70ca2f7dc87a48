#include "base/hash.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

enum class Where { heap, in_private, ordinary };
using Area = std::span<std::uint8_t>;

constexpr std::size_t kLargestBlock = 20'011;
constexpr std::array<std::size_t, 4> kBlocks = {0, 1, 8193, kLargestBlock};
constexpr std::size_t kGap = 3;
constexpr std::uint8_t kUntouched = 0xa5;

/// Blocks in falling order of rank with gaps between them, or packed with no offsets given.
struct Uneven {
  Uneven(int members, bool scattered, const std::function<std::uint64_t(int)>& count_of) {
    for (int member = 0; member < members; ++member) counts.push_back(count_of(member));
    starts.resize(members);
    for (int i = 0; i < members; ++i) {
      const int member = scattered ? members - 1 - i : i;
      starts[member] = total + (scattered ? kGap : 0);
      total = starts[member] + counts[member];
    }
    if (scattered) offsets = starts;
  }
  Layout layout() const { return {counts, offsets}; }
  Area of(Area area, int member) const { return area.subspan(starts[member], counts[member]); }

  Sizes counts;
  Sizes offsets;
  Sizes starts;
  std::uint64_t total = 0;
};

/// A third of the pairs are empty, and all are in step 0.
std::uint64_t pair_size(int source, int target, int step) {
  const std::uint64_t draw = hash_of(source, target, step);
  return step == 0 || draw % 3 == 0 ? 0 : draw / 3 % kLargestBlock;
}

class Collectives : public testing::TestWithParam<Where> {
 protected:
  /// Odd addresses, with room for stray bytes on both sides.
  Area send(std::size_t bytes) { return send_.subspan(1, bytes); }
  Area receive(std::size_t bytes) {
    std::ranges::fill(receive_, kUntouched);
    return receive_.subspan(kGap, bytes);
  }

  /// Checks a received block, and wipes it for expect_nothing_else().
  static void expect_block(Area block, Label label) {
    EXPECT_TRUE(holds(block, label));
    std::ranges::fill(block, kUntouched);
  }
  void expect_nothing_else() {
    EXPECT_EQ(std::ranges::count(receive_, kUntouched), std::ssize(receive_));
  }

  TestJob job_;
  const Team& team_ = job_.world();
  const int me_ = job_.rank();
  const int size_ = job_.size();

 private:
  Area make_area() {
    const std::size_t bytes = (size_ + 1) * (kLargestBlock + kGap);
    if (GetParam() == Where::ordinary) return vectors_.emplace_back(bytes);
    return buffers_.emplace_back(GetParam() == Where::heap
                                     ? job_.allocate<std::uint8_t>(bytes)
                                     : job_.allocate_private<std::uint8_t>(bytes));
  }

  std::vector<Buffer<std::uint8_t>> buffers_;
  std::vector<std::vector<std::uint8_t>> vectors_;
  Area send_ = make_area();
  Area receive_ = make_area();
};

TEST_P(Collectives, AlltoallAndAllgather) {
  for (int step = 0; const std::size_t block : kBlocks) {
    const Area from = send(block * size_);
    for (int to = 0; to < size_; ++to) fill(from.subspan(to * block, block), {me_, to, step});
    Area into = receive(block * size_);
    team_.alltoall(from, into);
    for (int i = 0; i < size_; ++i) expect_block(into.subspan(i * block, block), {i, me_, step});
    expect_nothing_else();

    team_.allgather(from.first(block), into);
    for (int i = 0; i < size_; ++i) expect_block(into.subspan(i * block, block), {i, 0, step});
    expect_nothing_else();
    ++step;
  }
}

TEST_P(Collectives, ScatterGatherAndBroadcast) {
  for (int step = 0; const std::size_t block : kBlocks) {
    const int root = 5 * step % size_;
    const Area from = send(block * size_);
    for (int to = 0; to < size_; ++to) fill(from.subspan(to * block, block), {me_, to, step});
    const Area one = receive(block);
    team_.scatter(me_ == root ? from : Area(), one, root);
    expect_block(one, {root, me_, step});
    expect_nothing_else();

    if (me_ == root) fill(one, {root, -1, step});
    team_.broadcast(one, root);
    expect_block(one, {root, -1, step});
    expect_nothing_else();

    const Area all = receive(block * size_);
    team_.gather(from.first(block), all, root);
    for (int i = 0; me_ == root && i < size_; ++i) {
      expect_block(all.subspan(i * block, block), {i, 0, step});
    }
    expect_nothing_else();
    ++step;
  }
}

TEST_P(Collectives, AlltoallvWithSizesThatChangeAndLayoutsThatDiffer) {
  for (int step = 0; step < 5; ++step) {
    const Uneven out(size_, step % 2 == 0, [&](int to) { return pair_size(me_, to, step); });
    const Uneven in(size_, (me_ + step) % 2 == 0, [&](int i) { return pair_size(i, me_, step); });
    const Area from = send(out.total);
    const Area into = receive(in.total);
    for (int to = 0; to < size_; ++to) fill(out.of(from, to), {me_, to, step});
    team_.alltoallv(from, out.layout(), into, in.layout());
    for (int i = 0; i < size_; ++i) expect_block(in.of(into, i), {i, me_, step});
    expect_nothing_else();
  }
}

TEST_P(Collectives, AllgathervGathervAndScatterv) {
  for (int step = 0; step < 4; ++step) {
    const int root = 5 * step % size_;
    const Uneven each(size_, (me_ + step) % 2 == 0, [&](int i) { return pair_size(i, 0, step); });
    const Area mine = send(each.counts[me_]);
    fill(mine, {me_, -1, step});
    const Area all = receive(each.total);
    team_.allgatherv(mine, all, each.layout());
    for (int i = 0; i < size_; ++i) expect_block(each.of(all, i), {i, -1, step});
    expect_nothing_else();

    team_.gatherv(mine, all, me_ == root ? each.layout() : Layout(), root);
    for (int i = 0; me_ == root && i < size_; ++i) expect_block(each.of(all, i), {i, -1, step});
    expect_nothing_else();

    const Area from = send(each.total);
    for (int to = 0; to < size_; ++to) fill(each.of(from, to), {me_, to, step});
    const Area one = receive(each.counts[me_]);
    team_.scatterv(from, me_ == root ? each.layout() : Layout(), one, root);
    expect_block(one, {root, me_, step});
    expect_nothing_else();
  }
}

INSTANTIATE_TEST_SUITE_P(Calls, Collectives,
                         testing::Values(Where::heap, Where::in_private, Where::ordinary));

TEST(Calls, LargeBlocksOfALongerType) {
  TestJob job;
  const std::size_t count = (3 << 20) / 8 / job.size() * job.size();
  auto send = job.allocate<std::uint64_t>(count);
  auto receive = job.allocate<std::uint64_t>(count);
  for (int step = 0; step < 2; ++step) {
    fill_alltoall(job.world(), send, step);
    job.world().alltoall(send, receive);
    EXPECT_TRUE(holds_alltoall(job.world(), receive, step));
  }
}

TEST(Calls, ABroadcastOnlyReadsItsRoot) {
  static constexpr std::array<int, 3> kReadOnly = {3, 1, 4};
  TestJob job;
  std::array<int, 3> received{};
  int* data = job.rank() == 0 ? const_cast<int*>(kReadOnly.data()) : received.data();
  job.world().broadcast(std::span(data, 3), 0);
  EXPECT_THAT(std::vector(data, data + 3), testing::ElementsAre(3, 1, 4));
}

TEST(Calls, ASlowReaderKeepsItsBlocks) {
  TestJob job;
  auto send = job.allocate<std::uint64_t>(100 * job.size());
  auto receive = job.allocate<std::uint64_t>(send.size());
  for (int step = 0; step < 4; ++step) {
    fill_alltoall(job.world(), send, step);
    job.world().alltoall(send, receive);
    if (job.rank() == step % job.size()) std::this_thread::sleep_for(milliseconds(40));
    EXPECT_TRUE(holds_alltoall(job.world(), receive, step));
  }
}

TEST(Calls, NobodyLeavesABarrierBeforeAllHaveEntered) {
  TestJob job;
  if (job.rank() == job.size() / 2) std::this_thread::sleep_for(milliseconds(50));
  const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch().count(); };
  const auto entered = now();
  job.world().barrier();
  const auto left = now();
  EXPECT_GE(left, job.world().allreduce(entered, Reduction::max));
}

}  // namespace
}  // namespace landfall::test
