#include <sys/wait.h>
#include <unistd.h>

#include <future>

#include "harness.hpp"

namespace landfall::test {
namespace {

#define EXPECT_REFUSED(words, ...) \
  EXPECT_TRUE(fails(Code::invalid_argument, words, [&] { __VA_ARGS__; }))
#define EXPECT_MISMATCH(words, ...) EXPECT_TRUE(fails(Code::mismatch, words, [&] { __VA_ARGS__; }))

/// After any of these errors the job goes on.
class Misuse : public testing::Test {
 protected:
  void TearDown() override { expect_working(world_); }

  TestJob job_;
  const Team& world_ = job_.world();
  const int size_ = job_.size();
  const bool is_odd_one_ = job_.rank() == size_ - 1;
  Buffer<std::uint64_t> a_ = job_.allocate<std::uint64_t>(8 * size_);
  Buffer<std::uint64_t> b_ = job_.allocate<std::uint64_t>(8 * size_);
  Sizes eights_ = Sizes(size_, 8);
};

TEST_F(Misuse, OfACollectiveIsLocalAndNamesTheArgument) {
  if (!is_odd_one_) return;
  EXPECT_REFUSED("`send` has", world_.alltoall(a_.subspan(1), b_.subspan(1)));
  EXPECT_REFUSED("`receive` has", world_.alltoall(a_, b_.subspan(1)));
  EXPECT_REFUSED("`receive` has", world_.allgather(a_, b_));
  EXPECT_REFUSED("`send` has", world_.scatter(a_, b_, job_.rank()));
  EXPECT_REFUSED("`root` is -1", world_.broadcast(a_, -1));
  EXPECT_REFUSED("`root`", world_.gather(a_, b_, size_));
  EXPECT_REFUSED("`receive` is null", world_.broadcast(Words(Words().data(), 1), 0));
  EXPECT_REFUSED("past the end", world_.broadcast(Words(a_.data(), a_.size() + 1), 0));
  EXPECT_REFUSED("`pattern`", world_.run({.pattern = static_cast<Pattern>(99)}));
  EXPECT_REFUSED("`element_bytes`", world_.run({.element_bytes = 0}));
  EXPECT_REFUSED("`values`", world_.allreduce(nullptr, 1, Scalar::i8, Reduction::sum));
  EXPECT_REFUSED("`reduction`", world_.allreduce(a_, static_cast<Reduction>(9)));
  EXPECT_REFUSED("`alignment`", job_.allocate_bytes(1, 1, 48));

  Buffer<int> freed = job_.allocate_private<int>(1000);
  const std::span<int> dangling = freed;
  freed.reset();
  EXPECT_REFUSED("was freed", world_.broadcast(dangling, 0));
}

TEST_F(Misuse, OfALayoutOrATeam) {
  const Sizes zeroes(size_);
  const Sizes huge(size_, UINT64_MAX);
  const Sizes too_few(size_ - 1, 8);
  EXPECT_REFUSED("layout of `send`", world_.alltoallv(a_, {too_few}, b_, {eights_}));
  EXPECT_REFUSED("layout of `receive`", world_.alltoallv(a_, {eights_}, b_, {eights_, too_few}));
  EXPECT_REFUSED("`send` has", world_.alltoallv(a_, {huge}, b_, {eights_}));
  EXPECT_REFUSED("`receive` has", world_.alltoallv(a_, {eights_}, b_, {eights_, huge}));
  EXPECT_REFUSED("`receive` overlap", world_.alltoallv(a_, {eights_}, b_, {eights_, zeroes}));
  EXPECT_REFUSED("`member`", world_.world_rank(size_));
  EXPECT_REFUSED("`rank`", job_.node_of(-1));
  EXPECT_REFUSED("`members`", world_.subset(std::array{job_.rank(), job_.rank()}));
  EXPECT_REFUSED("`members`", world_.subset(std::array{job_.next()}));
  EXPECT_REFUSED("`members`", world_.subset(std::array{job_.rank(), size_}));
}

TEST_F(Misuse, OfAnArrayOrItsBoxes) {
  using Strides = std::vector<std::int64_t>;
  const Sizes extents = {4, 2UL * size_};
  const auto receive_into = [&](const Layout& into) { world_.alltoallv(a_, {eights_}, b_, into); };
  EXPECT_REFUSED("2 extents, but 1 strides", receive_into({eights_, {}, extents, Strides{8}}));
  EXPECT_REFUSED("reaches over", receive_into({eights_, {}, Sizes{5, 2UL * size_}}));
  EXPECT_REFUSED("reaches over", receive_into({eights_, {}, extents, Strides{-8000, 8}}));
  EXPECT_REFUSED("no memory could hold", receive_into({eights_, {}, Sizes{1UL << 32, 1UL << 32}}));
  EXPECT_REFUSED("no memory could hold",
                 receive_into({eights_, {}, extents, Strides{INT64_MIN, 8}}));
  EXPECT_REFUSED("strides that overlap", receive_into({eights_, {}, extents, Strides{8, 8}}));
  EXPECT_REFUSED("strides that overlap",
                 world_.allreduce(std::as_writable_bytes(std::span(a_)),
                                  {{}, {}, Sizes{2}, Strides{4}}, Scalar::u64, Reduction::sum));

  Sizes counts;
  Sizes offsets;
  for (std::uint64_t member = 0; member < eights_.size(); ++member) {
    counts.insert(counts.end(), {4, 2});
    offsets.insert(offsets.end(), {0, 2 * member});
  }
  EXPECT_REFUSED("layout of `receive`", receive_into({counts, {}, extents}));
  offsets[5] = 3;
  EXPECT_REFUSED("boxes for ranks 1 and 2 that overlap", receive_into({counts, offsets, extents}));
  offsets[4] = 1;
  EXPECT_REFUSED("box for rank 2 is 4 from offset 1", receive_into({counts, offsets, extents}));
}

TEST_F(Misuse, OfABootstrap) {
  struct CountsFromOne : Bootstrap {
    int rank() const override { return 1; }
    int size() const override { return 1; }
    std::vector<std::string> allgather(std::string_view mine) override {
      return {std::string(mine)};
    }
  };
  EXPECT_REFUSED("`bootstrap` is null", const Job job(nullptr));
  EXPECT_REFUSED("rank 1 in a job of 1", const Job job(std::make_unique<CountsFromOne>()));
}

TEST_F(Misuse, OfAOneSidedCall) {
  Sizes local(a_.size() + 1);
  auto own = job_.allocate_private<std::uint64_t>(1);
  std::byte* odd = std::as_writable_bytes(std::span(a_)).data() + 2;
  EXPECT_REFUSED("`destination`", job_.put(a_.data(), local, 0));
  EXPECT_REFUSED("`destination`", job_.put(local.data(), a_, 0));
  EXPECT_REFUSED("`destination`", job_.put(own.data(), own, 0));
  EXPECT_REFUSED("`source`", job_.get(local, a_.data(), 0));
  EXPECT_REFUSED("`source` is null", job_.put_bytes(a_.data(), nullptr, 1, 0));
  EXPECT_REFUSED("`destination` is null", job_.get_bytes(nullptr, a_.data(), 1, 0));
  EXPECT_REFUSED("`signal`", job_.put_signal(a_.data(), b_, local.data(), 1, 0));
  EXPECT_REFUSED("`word` is not aligned", job_.atomic(Atomic::add, odd, 4, 1, 0, 0, false));
  EXPECT_REFUSED("`bytes`", job_.atomic(Atomic::add, a_.data(), 2, 1, 0, 0, false));
  EXPECT_REFUSED("`word`", job_.wait_until(local.data(), Compare::equal, 0));
  EXPECT_REFUSED("`target`", job_.put(a_.data(), b_, size_));
  EXPECT_REFUSED("`target`", job_.fence(-1));
  EXPECT_REFUSED("`target`", job_.flush(size_));
}

TEST_F(Misuse, OfAPlanOrOfMemoryInItsRegion) {
  Sizes ordinary(a_.size());
  Plan plan = world_.plan_alltoall(a_, b_);
  Plan twin = world_.plan_alltoall(a_, b_);
  plan.release();
  EXPECT_REFUSED("already released", plan.release());
  EXPECT_REFUSED("`receive` overlaps", twin.release());
  EXPECT_REFUSED("`receive` overlaps", world_.alltoall(ordinary, b_));
  EXPECT_REFUSED("`send` overlaps", world_.alltoall(b_, ordinary));
  EXPECT_REFUSED("was freed while", b_.reset());
  EXPECT_REFUSED("was freed while", a_.reset());
  fill_alltoall(world_, a_, 1);
  plan.start();
  EXPECT_REFUSED("is started", plan.start());
  EXPECT_REFUSED("is started", plan.release());
  EXPECT_REFUSED("was freed while", a_.reset());
  plan.wait();
  EXPECT_TRUE(holds_alltoall(world_, b_, 1));

  b_.reset();
  EXPECT_REFUSED("has been freed", plan.start());
  const auto successor = job_.allocate<std::uint64_t>(a_.size());
  EXPECT_REFUSED("has been freed", plan.start());
  twin = std::move(plan);
  EXPECT_REFUSED("moved from", plan.wait());  // NOLINT(bugprone-use-after-move)
}

TEST_F(Misuse, ByReducingIntoAPlansBufferIsRefusedBeforeAnyStep) {
  auto send = job_.allocate<std::uint64_t>(8000 * size_);
  auto receive = job_.allocate<std::uint64_t>(send.size());
  Plan plan = world_.plan_alltoall(send, receive);
  plan.start();
  for (const std::size_t count : {std::size_t{1}, std::size_t{200}, send.size()}) {
    if (is_odd_one_) {
      EXPECT_REFUSED("`values` overlaps", world_.allreduce(send.subspan(0, count), Reduction::sum));
    }
    Sizes ones(count, 1);
    world_.allreduce(ones, Reduction::sum);
    EXPECT_EQ(ones.back(), size_);
  }
  plan.wait();
}

TEST_F(Misuse, ByDestroyingAPlanEarlyFailsItForGoodAndDelaysNobody) {
  for (const bool releases : {false, true}) {
    std::optional<Plan> plan = world_.plan_alltoall(a_, b_);
    plan->start();
    plan->wait();
    if (releases) plan->release();
    if (is_odd_one_) plan.reset();
    world_.barrier();
    if (plan) {
      plan->start();
      EXPECT_MISMATCH("destroying the plan", plan->wait());
      EXPECT_MISMATCH("in step 2", plan->test());
      EXPECT_MISMATCH("in step 2", plan->wait());
      EXPECT_MISMATCH("in step 2", plan->release());
      EXPECT_MISMATCH("in step 2", plan->start());
    }
    // No stranded block holds up the connections.
    job_.put_signal(b_.data(), eights_, a_.data(), 1, job_.next(), Signal::add);
    job_.wait_until(a_.data(), Compare::at_least, releases ? 2 : 1);
    world_.barrier();
  }
}

TEST_F(Misuse, OfOneTeamFromTwoThreads) {
  if (is_odd_one_) {
    std::atomic<bool> waits = false;
    job_.while_waiting([&] { waits = true; });
    auto first = std::async(std::launch::async, [&] { world_.barrier(); });
    EXPECT_TRUE(eventually([&] { return waits.load(); }));
    EXPECT_REFUSED("two threads", world_.barrier());
    for (int rank = 0; rank < size_; ++rank) job_.atomic_add(a_.data(), 1, rank);
    first.get();
    job_.while_waiting({});
  } else {
    job_.wait_until(a_.data(), Compare::equal, 1);
    world_.barrier();
  }
}

TEST_F(Misuse, InAForkedChild) {
  Plan plan = world_.plan_alltoall(a_, b_);
  plan.start();
  const pid_t child = fork();
  if (child == 0) {
    EXPECT_REFUSED("forked", world_.barrier());
    EXPECT_REFUSED("forked", job_.put(a_.data(), b_, 0));
    EXPECT_REFUSED("forked", plan.wait());
    EXPECT_REFUSED("forked", job_.leave());
    { const Plan dropped = std::move(plan); }
    b_.reset();
    job_.abort("a child cannot");
    _exit(HasFailure() ? 1 : 0);
  }
  int status = -1;
  EXPECT_EQ(wait(&status), child) << "the engine is no child of a rank";
  EXPECT_EQ(status, 0);
}

TEST_F(Misuse, AForkedChildFreesNoCopyOfItsParentsPlan) {
  Sizes data(size_ * 1000);
  Plan plan = world_.plan_alltoall(data, data);
  const std::jthread takes_the_lock([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) job_.is_symmetric(a_.data(), 1);
  });
  for (int turn = 0; turn < 20; ++turn) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(20);
      { const Plan dropped = std::move(plan); }
      _exit(0);
    }
    int status = -1;
    EXPECT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }
}

TEST_F(Misuse, ByDisagreeingFailsOnAllAndNamesTheArgument) {
  const std::size_t count = is_odd_one_ ? size_ : 2 * size_;
  Sizes large(is_odd_one_ ? 1 : 5000);
  fill(b_, {});
  EXPECT_MISMATCH("the operation", is_odd_one_ ? world_.barrier() : world_.alltoall(a_, b_));
  EXPECT_MISMATCH("the block size", world_.alltoall(a_.subspan(0, count), b_.subspan(0, count)));
  EXPECT_MISMATCH("`root`", world_.broadcast(b_, is_odd_one_ ? 1 : 0));
  EXPECT_MISMATCH("`reduction`",
                  world_.allreduce(b_, is_odd_one_ ? Reduction::min : Reduction::max));
  EXPECT_MISMATCH(
      "the type",
      world_.allreduce(b_.data(), 1, is_odd_one_ ? Scalar::i64 : Scalar::f64, Reduction::sum));
  EXPECT_MISMATCH(
      "complex on rank",
      world_.allreduce(b_.data(), is_odd_one_ ? 1 : 2,
                       is_odd_one_ ? Scalar::complex_f64 : Scalar::f64, Reduction::sum));
  EXPECT_MISMATCH("`values`", world_.allreduce(b_.subspan(0, count), Reduction::sum));
  EXPECT_MISMATCH("`values`", world_.allreduce(large, Reduction::sum));
  EXPECT_MISMATCH("a plan for",
                  is_odd_one_ ? void(world_.plan_alltoall(a_, b_)) : world_.alltoall(a_, b_));
  EXPECT_MISMATCH("allocate", is_odd_one_ ? void(job_.allocate<int>(1)) : world_.barrier());
  EXPECT_MISMATCH("split", is_odd_one_ ? void(world_.split(0, 0)) : world_.barrier());
  EXPECT_TRUE(holds(b_, {}));
}

template <class T>
void exchange_as(const Team& team) {
  const std::vector<T> send(16 / sizeof(T) * team.size());
  std::vector<T> receive(send.size());
  team.alltoall(send, receive);
}

TEST_F(Misuse, ByTypesThatDifferIsNoticedThoughTheBytesAgree) {
  const auto against_doubles = [&](auto odd) {
    is_odd_one_ ? exchange_as<decltype(odd)>(world_) : exchange_as<double>(world_);
  };
  EXPECT_MISMATCH("f32 on rank", against_doubles(float{}));
  EXPECT_MISMATCH("i64 on rank", against_doubles(std::int64_t{}));
  EXPECT_MISMATCH("complex f32 on rank", against_doubles(std::complex<float>{}));
  EXPECT_MISMATCH("struct16 on rank", against_doubles(std::array<double, 2>{}));
  against_doubles(std::byte{});

  Exchange exchange = make_exchange(Pattern::alltoallv, a_, b_, 0, {eights_}, {eights_});
  if (is_odd_one_) exchange.tag = Tag("xor of u64");
  EXPECT_MISMATCH("xor of u64 on rank", world_.run(exchange));
  EXPECT_MISMATCH("the type", world_.plan(exchange));
  EXPECT_REFUSED("`tag`", Tag(std::string(21, 'x')));
}

TEST_F(Misuse, ByTwoTypesIsNoticedAmongRanksThatPassBytes) {
  for (int first = 0; first < size_ - 1; ++first) {
    Exchange exchange;
    if (job_.rank() == first) exchange.tag = tag_of<int>();
    if (is_odd_one_) exchange.tag = tag_of<float>();
    EXPECT_MISMATCH("i32 on rank " + std::to_string(first), world_.run(exchange));
  }
}

TEST_F(Misuse, ByUnevenSizesThatDisagreeIsNeverAShortBlock) {
  Sizes sent = eights_;
  if (is_odd_one_) sent[1] = 5;
  fill(b_, {});
  const std::string pair = "rank " + std::to_string(size_ - 1) + " sends 24 bytes less than rank 1";
  EXPECT_MISMATCH(pair, world_.alltoallv(a_, {sent}, b_, {eights_}));
  EXPECT_MISMATCH(pair, world_.plan_alltoallv(a_, {sent}, b_, {eights_}));
  EXPECT_MISMATCH("the counts", world_.allgatherv(a_.subspan(0, 8), b_, {sent}));
  EXPECT_MISMATCH("the counts", world_.scatterv(a_, {sent}, b_.subspan(0, 8), size_ - 1));
  EXPECT_MISMATCH("the counts", world_.gatherv(a_.subspan(0, 8), b_, {sent}, size_ - 1));

  // The totals agree here, but not the pairs.
  Sizes expected = eights_;
  if (is_odd_one_) expected[0] = 5;
  EXPECT_MISMATCH("the counts", world_.alltoallv(a_, {sent}, b_, {expected}));
  EXPECT_TRUE(holds(b_, {}));
}

}  // namespace
}  // namespace landfall::test
