#include <fmt/format.h>

#include "api/agreement.hpp"
#include "api/team_state.hpp"
#include "api/unwinding.hpp"
#include "base/device_memory.hpp"
#include "grid/boxes.hpp"

namespace landfall {

class HaloPlan::State {
 public:
  State(const Decomposition& grid, std::span<const GridArray> arrays, const HaloOptions& options)
      : team_(grid.team().state_),
        session_(*team_->session()),
        has_cells_(grid.box().cells() != 0) {
    session_.check_not_forked();
    const Team& team = grid.team();
    const HaloReach reach(options, grid.shape().size());
    std::vector<HaloLink> links =
        halo_links(grid.shape(), grid.boxes(), team.rank(), arrays, reach);
    std::uint64_t cells = arrays.size();
    for (const GridArray& array : arrays) {
      cells = hash_of(cells, hash_of_cells(array));
      tags_.push_back(array.tag);
      if (has_cells_) arrays_.push_back(array.bytes);
    }
    note_allocations(arrays_);
    std::vector<int> neighbours;
    for (HaloLink& link : links) {
      if (!team_->membership()->is_remote(link.rank)) neighbours.push_back(link.rank);
      link.rank = team.world_rank(link.rank);
    }
    auto exchange = std::make_unique<HaloExchange>(parts(), std::move(links));
    agree_on(team, "halo",
             {{"their decomposition", fingerprint(grid.shape(), grid.boxes())},
              {"the widths, corners or periodic sides", reach.hash()},
              {"the number, types or layers of their arrays",
               has_cells_ ? std::optional(cells) : std::nullopt}});
    team_->past_refusal(kName, [&] { connect(team, *exchange, neighbours); });
    exchange_ =
        &Session::Call(session_, Session::Call::Finishing{}).halos().add(std::move(exchange));
  }

  bool is_forked() const { return session_.is_forked(); }

  void use(ScatteredBlock::Arrays arrays, std::span<const Tag> tags) {
    session_.check_not_forked();
    if (!has_cells_) return;
    const auto reject = [](const std::string& complaint) {
      throw Error(Code::invalid_argument, "halo: " + complaint);
    };
    if (arrays.size() != arrays_.size())
      reject(
          fmt::format("it was made for {} arrays, but is given {}", arrays_.size(), arrays.size()));
    for (std::size_t i = 0; i < arrays.size(); ++i) {
      if (arrays[i].size() != arrays_[i].size()) {
        reject(fmt::format("array {} has {} bytes, but the halo was made for one of {}", i + 1,
                           arrays[i].size(), arrays_[i].size()));
      }
      if (i < tags.size() && !tags[i].empty() && !tags_[i].empty() && tags[i] != tags_[i]) {
        reject(fmt::format("array {} holds {}, but the halo was made for {}", i + 1, tags[i].name(),
                           tags_[i].name()));
      }
      if (arrays[i].data() == nullptr && !arrays[i].empty())
        reject(fmt::format("array {} is null", i + 1));
      if (phase_ != Phase::idle && arrays[i].data() != arrays_[i].data())
        reject("it is released or started, and must keep its arrays until the step is done");
    }
    if (phase_ != Phase::idle) return;
    note_allocations(arrays);
    std::ranges::copy(arrays, arrays_.begin());
  }

  void release() {
    Session::Call call(session_, kName, next_step());
    if (phase_ != Phase::idle) refuse("release");
    open(call, false);
    call.poll();
  }

  void start() try {
    Session::Call call(session_, kName, next_step());
    begin(call, "start");
    call.poll();
  } catch (const Error& error) {
    note_failure_before_start(error);
    throw;
  }

  void run() try {
    Session::Call call(session_, kName, next_step());
    begin(call, "run");
    await(call);
  } catch (const Error& error) {
    note_failure_before_start(error);
    throw;
  }

  bool test() {
    Session::Call call(session_, kName, exchange_->step(), Session::Call::Finishing{});
    check_not_failed();
    if (phase_ != Phase::started) return true;
    if (!call.test([&] { return exchange_->is_idle(); })) return false;
    conclude(call);
    return true;
  }

  void wait() {
    Session::Call call(session_, kName, exchange_->step(), Session::Call::Finishing{});
    check_not_failed();
    await(call);
  }

  /// Leaves the arrays to their owner, whatever happens.
  void retire() noexcept {
    Session::Call call(session_, kName, exchange_->step(), Session::Call::Finishing{});
    try {
      // The other ranks may never start this step.
      if (phase_ == Phase::started && std::uncaught_exceptions() > exceptions_at_start_)
        call.abort(describe_unwinding("a started halo").data());
      await(call);
    } catch (...) {
      // A wait fails only once the job is over, and the next call says why.
    }
    call.halos().retire(*exchange_);
  }

 private:
  /// As the program sees it. A step may be over before it asks.
  enum class Phase : std::uint8_t { idle, released, started };

  static constexpr const char* kName = "halo";

  HaloParts parts() { return Session::Call(session_).halos().parts(); }

  /// Changes nothing if it refuses one.
  void note_allocations(ScatteredBlock::Arrays arrays) {
    for (const Bytes array : arrays) {
      require_host_memory(array.data(), "arrays", kName);
      session_.memory().locate(array, "arrays");
    }
    allocations_.resize(arrays.size());
    std::ranges::transform(arrays, allocations_.begin(),
                           [&](Bytes each) { return allocation_of(each); });
  }

  /// Its serial, or 0 for ordinary memory.
  std::uint64_t allocation_of(Bytes array) const {
    const Memory& memory = session_.memory();
    const auto offset = memory.offset_of(array.data());
    return offset ? memory.allocation_around({*offset, array.size()}).value_or(Claim{}).serial : 0;
  }

  /// Tells the `neighbours`, who are members on this node, where their blocks will lie.
  void connect(const Team& team, HaloExchange& exchange, std::span<const int> neighbours) {
    std::vector<std::uint64_t> counts(team.size());
    std::vector<std::uint64_t> own;
    for (const int member : neighbours) {
      counts[member] = 1;
      own.push_back(exchange.place_for(team.world_rank(member)));
    }
    std::vector<std::uint64_t> theirs(own.size());
    team.alltoallv(own, {counts}, theirs, {counts});
    exchange.connect(team_->child_context(), [&](int rank) {
      const auto in_world = [&](int member) { return team.world_rank(member); };
      return theirs[std::ranges::find(neighbours, rank, in_world) - neighbours.begin()];
    });
  }

  std::uint64_t next_step() const { return exchange_->step() + (phase_ == Phase::idle ? 1 : 0); }

  [[noreturn]] void refuse(const char* call) const {
    throw Error(
        Code::invalid_argument,
        fmt::format("{}: the halo is {}", call,
                    phase_ == Phase::started ? "started; wait for it first" : "already released"));
  }

  /// A wait for a step that could not start must not look like success.
  void note_failure_before_start(const Error& error) {
    if (phase_ != Phase::started && session_.is_over()) failure_ = error;
  }

  void check_not_failed() const {
    if (failure_) throw Error(*failure_);
  }

  /// Changes nothing if it refuses the step.
  void open(Session::Call& call, bool sends) {
    call.flush_all();
    const Claims claims = claims_of(call);
    if (phase_ == Phase::idle) check_not_freed();
    if (sends) claims.check_send(*exchange_, arrays_);
    if (phase_ != Phase::idle) return;
    claims.check_receive(*exchange_, arrays_);
    call.halos().release(*exchange_, arrays_);
    phase_ = Phase::released;
  }

  void check_not_freed() const {
    for (std::size_t i = 0; i < arrays_.size(); ++i) {
      if (allocations_[i] != 0 && allocation_of(arrays_[i]) != allocations_[i])
        throw Error(Code::invalid_argument, "an array of this halo has been freed");
    }
  }

  void begin(Session::Call& call, const char* name) {
    if (phase_ == Phase::started) refuse(name);
    open(call, true);
    call.await_unlocked([&] { exchange_->pack(); });
    exchange_->start();
    phase_ = Phase::started;
  }

  void conclude(const Session::Call& call) {
    call.halos().hand_back(*exchange_);
    call.activity().on_halo_step();
    phase_ = Phase::idle;
  }

  void await(Session::Call& call) {
    if (phase_ != Phase::started) return;
    const DeadlockDetector::Wait wait(*team_->detector(), call, DeadlockDetector::Kind::halo,
                                      kName);
    call.await([&] { return exchange_->is_idle(); }, [&] { wait.look(); });
    conclude(call);
  }

  std::shared_ptr<Team::State> team_;
  Session& session_;
  bool has_cells_;
  std::vector<std::span<std::byte>> arrays_;  ///< None for an empty box.
  std::vector<Tag> tags_;
  std::vector<std::uint64_t> allocations_;
  HaloExchange* exchange_ = nullptr;
  Phase phase_ = Phase::idle;
  std::optional<Error> failure_;
  int exceptions_at_start_ = std::uncaught_exceptions();
};

namespace {

HaloPlan::State& live(const std::unique_ptr<HaloPlan::State>& state) {
  if (!state) throw Error(Code::invalid_argument, "this halo has been moved from");
  return *state;
}

}  // namespace

HaloPlan::HaloPlan(const Decomposition& grid, std::span<const GridArray> arrays,
                   const HaloOptions& options)
    : state_(grid.team().state_->run_whole(
          "halo", [&] { return std::make_unique<State>(grid, arrays, options); })) {}

HaloPlan::HaloPlan(HaloPlan&& other) noexcept = default;

HaloPlan& HaloPlan::operator=(HaloPlan&& other) noexcept {
  HaloPlan replaced(std::move(other));
  std::swap(state_, replaced.state_);
  return *this;
}

HaloPlan::~HaloPlan() {
  if (!state_) return;
  if (!state_->is_forked()) {
    state_->retire();
  } else {
    std::ignore = state_.release();  // As a Plan does.
  }
}

void HaloPlan::use_bytes(std::span<const std::span<std::byte>> arrays, std::span<const Tag> tags) {
  live(state_).use(arrays, tags);
}
void HaloPlan::run() { live(state_).run(); }
void HaloPlan::release() { live(state_).release(); }
void HaloPlan::start() { live(state_).start(); }
bool HaloPlan::test() { return live(state_).test(); }
void HaloPlan::wait() { live(state_).wait(); }

}  // namespace landfall
