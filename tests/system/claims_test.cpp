#include <bitset>

#include "harness.hpp"

// Calls that meet on one array.

namespace landfall::test {
namespace {

using Cells = std::bitset<6>;
constexpr Cells kBox = 0b011110;
constexpr Cells kAll = 0b111111;

enum class Verb { release, ready, start, wait };

struct Call {
  std::string name;
  Cells reads;
  Cells writes;
  /// One without `has_steps` does all at `start`.
  std::function<void(Verb)> act;
  bool has_steps = false;
  bool keeps_reading = false;  ///< After its start.

  void run() const { act(Verb::start), act(Verb::wait); }
};

/// A ring of ranks with a box of four cells, margins of one, and all kinds of call on them.
class Ring {
 public:
  using Array = std::array<std::int64_t, 6>;

  explicit Ring(TestJob& job) : job_(job), grid_(Decomposition::even(world(), {4 * job.size()})) {
    const GridArray array = grid_array(u_, {.margins = 1});
    const HaloOptions ring{.widths = 1, .periodic = true};
    add("halo", 0b010010, 0b100001, HaloPlan(grid_, {array}, ring));
    add("inner halo", 0b001100, 0b010010,
        HaloPlan(Decomposition::even(world(), {2 * job.size()}), {grid_array(u_, {.margins = 2})},
                 ring));
    const Decomposition shifted(world(), grid_.shape(), grid_.boxes()[job.next()]);
    add("transpose in", 0, kBox, plan_transpose(shifted, grid_array(beside()), grid_, array));
    add("transpose out", kBox, 0, plan_transpose(grid_, array, shifted, grid_array(beside())));
    add("transpose in place", kBox, kBox, plan_transpose(grid_, array, shifted, array));
    const std::span margin = std::span(u_).first(1);
    add("plan into a margin", 0, 1, world().plan(to_next(beside().first(1), margin)));
    add("plan from a margin", 1, 0, world().plan(to_next(margin, beside().first(1))));
    add_call("call into a margin", 0, 1,
             [=, this, from = beside().first(1)] { world().run(to_next(from, margin)); });
    add_call("call from a margin", 1, 0,
             [=, this, into = beside().first(1)] { world().run(to_next(margin, into)); });
    add_call("sum in a margin", 1, 1, [=, this] { world().allreduce(margin, Reduction::sum); });
    add_call("sum in the box", kBox, kBox,
             [this] { world().allreduce(std::span(u_).subspan(1, 4), Reduction::sum); });
    add_call("checkpoint", kAll, 0, [this, copy = more()] {
      job_.checkpoint(1, u_);
      EXPECT_TRUE(job_.restore(copy));
    });
    add_call("named checkpoint", kBox, 0, [this, copy = beside()] {
      job_.checkpoint(1, named("u", u_, grid_, {.margins = 1}));
      EXPECT_TRUE(job_.restore(named("u", copy, grid_)));
    });
    add_call("restore", 0, kAll, [this, saved = more()] {
      job_.checkpoint(1, saved);
      EXPECT_TRUE(job_.restore(u_));
    });
  }

  const std::vector<Call>& calls() const { return calls_; }
  void fill() {
    for (int i = 0; std::int64_t & cell : u_) cell = 1000 * job_.rank() + ++i;
    for (int i = 0; std::int64_t & cell : others_) cell = -1000 * job_.rank() - ++i;
  }
  auto values() const { return std::pair(u_, others_); }

 private:
  const Team& world() const { return job_.world(); }
  std::span<std::int64_t> more() { return std::span(others_).subspan(6 * taken_++, 6); }
  std::span<std::int64_t> beside() { return more().first(4); }

  Exchange to_next(std::span<std::int64_t> send, std::span<std::int64_t> receive) {
    to_[job_.next()] = from_[job_.previous()] = 1;
    return make_exchange(Pattern::alltoallv, send, receive, 0, {to_}, {from_});
  }

  template <class Made>
  void add(std::string name, Cells reads, Cells writes, Made made) {
    constexpr bool kIsPlan = std::same_as<Made, Plan>;
    const auto act = [step = std::make_shared<Made>(std::move(made))](Verb verb) {
      if (verb == Verb::release) step->release();
      if constexpr (kIsPlan) {
        if (verb == Verb::ready) step->ready(1, 2);
      }
      if (verb == Verb::start) step->start();
      if (verb == Verb::wait) step->wait();
    };
    calls_.push_back({std::move(name), reads, writes, act, true, kIsPlan});
  }

  void add_call(std::string name, Cells reads, Cells writes, const std::function<void()>& call) {
    calls_.push_back({std::move(name), reads, writes, [=](Verb verb) {
                        if (verb == Verb::start) call();
                      }});
  }

  TestJob& job_;
  Decomposition grid_;
  Sizes to_ = Sizes(job_.size());
  Sizes from_ = Sizes(job_.size());
  Array u_{};
  std::array<std::int64_t, 60> others_{};
  int taken_ = 0;
  std::vector<Call> calls_;
};

/// `second` comes when `first` has got as far as `verb`.
void expect_refused_or_right(TestJob& job, Ring& ring, const Call& first, Verb verb,
                             const Call& second) {
  SCOPED_TRACE(first.name + ", verb " + std::to_string(static_cast<int>(verb)) + ", " +
               second.name);
  const Cells held = first.keeps_reading && verb != Verb::release ? first.reads : Cells();
  // Nothing lands before the start of a plan in place, which helps those who copy at once.
  const bool copies = second.name.ends_with("halo") || second.name.ends_with("checkpoint");
  const bool may_read = copies && first.name.ends_with("in place") && verb != Verb::start;
  const Cells touched = second.writes | (may_read ? Cells() : second.reads);
  const bool conflicts = (first.writes & touched).any() || (held & second.writes).any();
  ring.fill();
  if (verb == Verb::start) first.run();
  if (!conflicts) second.run();
  if (verb != Verb::start) first.run();
  const auto in_turn = ring.values();

  ring.fill();
  // A named checkpoint takes margins in any state, which a sanitizer would call a race.
  const bool is_late = !conflicts && second.name == "named checkpoint" && job.rank() != 0;
  if (!is_late) first.act(verb);
  if (conflicts) {
    EXPECT_TRUE(fails(Code::invalid_argument, "overlaps", [&] { second.run(); }));
  } else {
    second.run();
  }
  if (is_late || verb != Verb::start) first.act(Verb::start);
  first.act(Verb::wait);
  EXPECT_EQ(ring.values(), in_turn);
}

TEST(Claims, EachPairOfCallsIsRefusedOrGivesWhatTheyGiveInTurn) {
  TestJob job;
  Ring ring(job);
  for (const Call& first : ring.calls()) {
    for (const Verb verb : {Verb::release, Verb::ready, Verb::start}) {
      // A transpose of one row has no slabs, so its ready() only releases.
      if (!first.has_steps || (verb == Verb::ready && !first.name.starts_with("plan"))) continue;
      for (const Call& second : ring.calls()) {
        if (&second != &first) expect_refused_or_right(job, ring, first, verb, second);
      }
    }
  }
}

TEST(HookedClaims, ACheckpointThatOneRankCannotMakeIsRefusedOnAll) {
  TestJob job;
  const std::array mine{job.rank()};
  std::vector<int> all(job.rank() == 0 ? job.size() : 0);
  job.before_checkpoint([&] { job.world().barrier(); });
  Plan plan = job.world().plan(make_exchange(Pattern::gather, mine, all));
  plan.start();
  EXPECT_TRUE(fails(Code::invalid_argument, "overlaps", [&] { job.checkpoint(1, all); }));
  plan.wait();
  if (job.rank() == 0) {
    EXPECT_TRUE(
        fails(Code::invalid_argument, "needs a name", [&] { job.checkpoint(1, named("", all)); }));
  }
  job.checkpoint(1, all);
  EXPECT_EQ(job.restore(all), 1);
}

TEST(Claims, NothingLandsInSendBeforeAPlanStarts) {
  TestJob job;
  Sizes to(job.size());
  Sizes from(job.size());
  to[job.next()] = from[job.previous()] = 1;
  const Sizes behind(job.size(), 1);
  std::array<int, 2> cells{};
  Plan plan = job.world().plan_alltoallv(cells, {to}, cells, {from, behind});
  // The block of the last rank has a head start on that of a step which it begins later.
  int later = 0;
  for (int step = 1; step <= 10; ++step) {
    step % 2 == 0 ? plan.release() : plan.ready(0, 1);
    const auto start = [&] { cells.fill(100 * step + job.rank()), plan.start(); };
    if (job.rank() != 0) start();
    for (int round = 0; round < 3; ++round)
      job.world().alltoallv(std::array{step}, {to}, std::span(&later, 1), {from});
    if (job.rank() == 0) start();
    plan.wait();
    EXPECT_EQ(cells[1], 100 * step + job.previous());
  }
}

TEST(Claims, NothingLandsInTheBoxOfATransposeBeforeItStarts) {
  TestJob job;
  const int n = job.size();
  const auto rows = Decomposition::even(job.world(), {n, n}, {n, 1});
  const Decomposition sea(job.world(), {n, n}, {{1, job.rank()}, {n - 1, 1}});
  std::vector<int> field(n);
  Plan plan =
      plan_transpose(rows, grid_array(field), sea, grid_array(std::span(field).first(n - 1)));
  for (int step = 1; step <= 10; ++step) {
    plan.release();
    const auto start = [&] { std::ranges::fill(field, 100 * step + job.rank()), plan.start(); };
    if (job.rank() != 0) start();
    for (int round = 0; round < 3; ++round) expect_working(job.world());
    if (job.rank() == 0) start();
    plan.wait();
    for (int row = 1; row < n; ++row) EXPECT_EQ(field[row - 1], 100 * step + row);
  }
}

}  // namespace
}  // namespace landfall::test
