#include "script.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "part.hpp"

namespace landfall::sim {
namespace {

using Type = Instruction::Type;

/// Ranks meet their calls in one global order, so no script can deadlock by itself.
class Writer {
 public:
  explicit Writer(const Scenario& scenario)
      : scenario_(scenario),
        dice_(scenario.script_seed),
        ranks_(scenario.ranks() - (scenario.has_bystander ? 1 : 0)) {
    script_.programs.resize(scenario.ranks());
    script_.area_bytes = round_up(scenario.call_bytes / ranks_ + 24 * ranks_, kCacheLine);
    if (scenario.beyond_4_gib) {
      script_.first_area = (std::uint64_t{1} << 32) - dice_.below(3) * script_.area_bytes;
    }
    letters_end_.assign(ranks_, script_.chatter_area() + (is_busy() ? 2 * Chatter::kMostBytes : 0));
    draw_teams();
  }

  Script write() && {
    block_on(vote(world_, Operation::join));
    for (int round = 0; round < scenario_.rounds; ++round) write_round(round);
    if (is_busy()) end_chatter();
    leave();
    script_.heap_bytes = round_up(std::ranges::max(letters_end_), kCacheLine);
    return std::move(script_);
  }

 private:
  struct Plan {
    Call call;
    int released = -1;  ///< The call that some members have opened early.
    std::vector<bool> is_open;
  };

  void write_round(int round) {
    switch (scenario_.work) {
      case Scenario::Work::one_of_each_phase:
        if (round == 2) return run_plans();
        return block_on(round == 0 ? full_exchange(Pattern::alltoall)
                                   : vote(0, Operation::allreduce));
      case Scenario::Work::bulk:
        return block_on(full_exchange(scenario_.bulk_pattern));
      case Scenario::Work::beside_bulk:
        return vote_beside_bulk();
      case Scenario::Work::before_bulk:
        return vote_before_bulk();
      case Scenario::Work::beside_stuck_bulk:
        return vote_beside_stuck_bulk();
      case Scenario::Work::late_barrier:
        return vote_late();
      case Scenario::Work::dropped_plan:
        return drop_plan();
      case Scenario::Work::pencils:
        return transpose_in_columns();
      case Scenario::Work::halos:
        return run_halos(round == scenario_.rounds - 1);
      case Scenario::Work::busy:
        return work_beside_chatter(round);
      case Scenario::Work::world_steps:
        return block_on(exchange(0, Pattern::broadcast));
      case Scenario::Work::long_haul:
        return block_on(full_exchange(Pattern::broadcast));
      case Scenario::Work::crowd:
        return run_crowd(200);
      case Scenario::Work::sums_of_a_pair:
        return sum_in_a_pair();
      case Scenario::Work::entangled:
        if (dice_.chance(0.1)) return run_crowd(dice_.scale(std::min(200, 1500 / ranks_)));
        if (dice_.chance(0.1)) return run_queue();
        if (dice_.chance(0.15)) return abandon_plan();
        break;
      case Scenario::Work::mixed:
      case Scenario::Work::soak:
        break;
    }
    if (dice_.chance(0.35)) write_letters();
    if (dice_.chance(scenario_.marks_ready ? 0.8 : 0.3)) return run_plans();
    any_blocking_call();
  }

  void draw_teams() {
    std::vector<int> world(ranks_);
    std::iota(world.begin(), world.end(), 0);
    script_.teams.push_back(world);
    for (int team = 0; team < 4; ++team) {
      dice_.shuffle(world);
      script_.teams.emplace_back(world.begin(), world.begin() + dice_.between(1, ranks_));
    }
    if (scenario_.work == Scenario::Work::pencils) make_columns();
    if (scenario_.has_bystander) {
      world_ = static_cast<int>(script_.teams.size());
      script_.teams.push_back(script_.teams[0]);
      script_.teams.back().push_back(ranks_);
    }
    steps_.assign(script_.teams.size(), scenario_.first_step);
  }

  /// Team 1 has the first rank of each node, team 2 the second, and so on.
  void make_columns() {
    script_.teams.resize(1);
    std::vector<std::size_t> seen(scenario_.nodes);
    for (int rank = 0; rank < ranks_; ++rank) {
      const std::size_t team = ++seen[scenario_.node_of[rank]];
      if (team == script_.teams.size()) script_.teams.emplace_back();
      script_.teams[team].push_back(rank);
    }
  }

  void transpose_in_columns() {
    for (int team = 1; team < std::ssize(script_.teams); ++team) {
      Call call = exchange(team, dice_.one_of({Pattern::alltoall, Pattern::alltoallv}));
      if (members(call).size() > 1 && dice_.chance(0.05))
        call.dissenter = static_cast<int>(dice_.below(members(call).size()));
      block_on(call);
    }
  }

  /// Ranks start and await the halos of a step in different orders, and some release early. Each
  /// round has one blocking call, amid its halos or after them.
  void run_halos(bool is_last) {
    constexpr int kHalos = 3;
    while (script_.halos.size() < kHalos) script_.halos.push_back(dice_.next());
    const auto each_rank = [&](std::vector<int> halos, Type type) {
      for (int rank = 0; rank < ranks_; ++rank) {
        dice_.shuffle(halos);
        for (const int halo : halos) {
          maybe_think(rank);
          emit(rank, type, halo);
          if (type == Type::wait_halo && dice_.chance(0.3)) emit(rank, Type::release_halo, halo);
        }
      }
    };
    const int steps = dice_.between(1, 4);
    const int with_call = dice_.between(0, steps);
    for (int step = 0; step < steps; ++step) {
      std::vector<int> halos = {0, 1, 2};
      dice_.shuffle(halos);
      halos.resize(dice_.between(1, kHalos));
      each_rank(halos, Type::start_halo);
      if (step == with_call) any_blocking_call();
      each_rank(halos, Type::wait_halo);
    }
    if (is_last) each_rank({0, 1, 2}, Type::retire_halo);
    if (with_call == steps) any_blocking_call();
  }

  bool is_entangled() const { return scenario_.work == Scenario::Work::entangled; }
  bool is_busy() const { return scenario_.work == Scenario::Work::busy; }
  int any_team() { return dice_.chance(0.5) ? 0 : dice_.between(1, 4); }
  const std::vector<int>& members(const Call& call) const { return script_.teams[call.team]; }
  void emit(int rank, Type type, int subject = 0, std::uint64_t value = 0) {
    script_.programs[rank].push_back({type, subject, value});
  }
  void maybe_think(int rank) {
    if (!dice_.chance(0.7 / ranks_)) return;
    emit(rank, Type::think, 0, dice_.below(scenario_.longest_think / 1us));
  }

  Call vote(int team, Operation operation) {
    Call call{.team = team, .id = {}, .arguments = {.operation = operation}, .seed = dice_.next()};
    if (operation != Operation::allreduce) return call;
    call.arguments.scalar = dice_.one_of({Scalar::i64, Scalar::f64});
    call.arguments.reduction = dice_.one_of({Reduction::sum, Reduction::min, Reduction::max});
    call.set_vote_bytes(dice_.chance(0.3) ? kMaxVoteValues : 8 * dice_.scale(kMaxVoteValues / 8));
    return call;
  }

  Call exchange(int team, Pattern pattern) {
    Call call = vote(team, operation_of(pattern));
    const std::uint64_t size = members(call).size();
    if (pattern >= Pattern::scatter) call.arguments.root = static_cast<int>(dice_.below(size));
    call.unit = dice_.one_of({1, 1, 4, 8});
    const std::uint64_t most = std::min<std::uint64_t>(script_.area_bytes / size - 16, 2 << 20);
    const std::uint64_t bytes = dice_.chance(0.5) ? most : dice_.scale(most);
    call.arguments.bytes = dice_.chance(0.05) ? 0 : bytes / call.unit * call.unit;
    call.density = std::min(dice_.one_of({0.0, 0.1, 0.5, 0.9, 1.0, 1.0}),
                            static_cast<double>(scenario_.most_blocks) / size / size);
    std::vector<int> areas = free_areas();
    dice_.shuffle(areas);
    call.send_area = areas[0];
    call.receive_area = areas[1];
    if (!is_entangled()) return call;
    if (dice_.chance(0.25)) call.receive_area = call.send_area;
    call.has_strides = dice_.chance(0.3);
    if (call.has_strides) {
      // The gaps take up to half of an area, and the judges keep every row.
      const std::uint64_t room =
          std::max<std::uint64_t>(std::min<std::uint64_t>(script_.area_bytes / size, 8 << 10) / 2,
                                  16) -
          16;
      call.arguments.bytes = std::min(call.arguments.bytes, room / call.unit * call.unit);
    }
    return call;
  }

  Call any_exchange(int team) {
    const std::uint64_t size = script_.teams[team].size();
    const auto pattern =
        static_cast<Pattern>(dice_.between(0, static_cast<int>(Pattern::broadcast)));
    const bool too_many = pattern < Pattern::scatter && size * size > scenario_.most_blocks;
    return exchange(team, too_many || dice_.chance(0.2) ? Pattern::alltoallv : pattern);
  }

  /// From rank 0 if it has a root, and as large as the areas allow.
  Call full_exchange(Pattern pattern) {
    Call call = exchange(0, pattern);
    call.unit = 1;
    call.arguments.root = 0;
    call.arguments.bytes = script_.area_bytes / (pattern == Pattern::broadcast ? 1 : ranks_) - 16;
    return call;
  }

  /// Blocking calls also borrow the buffers of plans that are at rest.
  std::vector<int> free_areas() const {
    std::vector<int> areas = {0, 1, 2};
    for (const Plan& plan : plans_) {
      if (plan.released >= 0) continue;
      areas.insert(areas.end(), {plan.call.send_area, plan.call.send_area + 1});
    }
    return areas;
  }

  /// A dissenter gives other counts in an alltoallv, and calls a barrier in place of a gatherv.
  void sum_in_slices(int team) {
    Call collect = exchange(team, dice_.one_of({Pattern::alltoallv, Pattern::gatherv}));
    collect.first_of_sum = static_cast<int>(script_.calls.size());
    if (members(collect).size() > 1 && dice_.chance(0.2))
      collect.dissenter = static_cast<int>(dice_.below(members(collect).size()));
    block_on(collect);
    if (collect.must_mismatch()) return;
    Call share = exchange(team, Pattern::allgatherv);
    share.first_of_sum = collect.first_of_sum;
    block_on(share);
  }

  void any_blocking_call() {
    const int team = any_team();
    if (scenario_.sums_in_slices && dice_.chance(0.7)) return sum_in_slices(team);
    Call call = dice_.chance(0.25)
                    ? vote(team, dice_.one_of({Operation::barrier, Operation::allreduce}))
                    : any_exchange(team);
    if (members(call).size() > 1 && dice_.chance(0.08)) {
      call.dissenter = static_cast<int>(dice_.below(members(call).size()));
    }
    if (is_entangled() && scenario_.leaves_early && team == 0 && ranks_ > 1 && dice_.chance(0.4)) {
      call.dissenter = dice_.between(0, ranks_ - 1);
      call.dissenter_leaves = true;
    }
    block_on(call);
  }

  int add(const Call& call) {
    script_.calls.push_back(call);
    return static_cast<int>(script_.calls.size()) - 1;
  }

  /// Gives some members a touch before the step and one after it, from any member.
  void draw_touches(int index) {
    Call& call = script_.calls[index];
    if (!is_entangled() || !call.moves_blocks() || call.must_mismatch() || dice_.chance(0.4))
      return;
    const std::vector<int>& team = members(call);
    const double share = dice_.one_of({1.0 / team.size(), 0.5});
    using enum Touch::Kind;
    for (int member = 0; member < std::ssize(team); ++member) {
      if (!dice_.chance(share)) continue;
      const Part part = part_of(script_, index, member);
      const bool is_in_place = call.send_area == call.receive_area;
      for (const Touch::Kind kind : {is_in_place ? feed : dice_.one_of({feed, spoil, peek}),
                                     dice_.one_of({fetch, overwrite})}) {
        const bool is_sent = kind == feed || (kind == overwrite && dice_.chance(0.5));
        const std::vector<Block>& blocks = (is_sent ? part.send : part.receive).blocks;
        if (blocks.empty()) continue;
        call.touches.push_back(touch_within(blocks[dice_.below(blocks.size())], kind));
        call.touches.back().source = team[dice_.below(team.size())];
        call.touches.back().target = team[member];
      }
    }
  }

  Touch touch_within(const Block& block, Touch::Kind kind) {
    const std::uint64_t size = block.contents.size();
    const std::uint64_t bytes =
        std::min<std::uint64_t>(dice_.chance(0.5) ? size : dice_.scale(size), 8 << 10);
    Touch touch{kind, 0, 0, {block.offset + dice_.below(size - bytes + 1), bytes}, {}};
    const Extent word{round_up(touch.place.offset, 8), 8};
    touch.is_atomic =
        !touch.is_get() && dice_.chance(0.3) && fits(word.offset - block.offset, 8, size);
    if (touch.is_atomic) touch.place = word;
    const bool is_rubbish = kind == Touch::Kind::spoil || kind == Touch::Kind::overwrite;
    touch.contents =
        is_rubbish ? contents(dice_.next(), touch.place.bytes)
                   : block.contents.subspan(touch.place.offset - block.offset, touch.place.bytes);
    return touch;
  }

  void emit_touches(int index, int rank, bool before) {
    const std::vector<Touch>& touches = script_.calls[index].touches;
    for (std::size_t i = 0; i < touches.size(); ++i) {
      if (touches[i].source == rank && touches[i].is_before() == before)
        emit(rank, Type::touch, index, i);
    }
  }

  /// Keeps touches apart from what their targets do with the buffers before and after.
  void guard_touches(int index) {
    if (!script_.calls[index].touches.empty())
      block_on(vote(script_.calls[index].team, Operation::barrier));
  }

  StepId next_step(int team) { return {static_cast<std::uint64_t>(team) + 1, steps_[team]++}; }

  void block_on(const Call& call) {  // NOLINT(misc-no-recursion): a barrier has no touches.
    const int index = add(call);
    draw_touches(index);
    guard_touches(index);
    script_.calls[index].id = next_step(call.team);
    const bool has_touches = !script_.calls[index].touches.empty();
    const auto read = [&](int rank) {
      maybe_think(rank);
      emit(rank, Type::read, index);
    };
    for (const int rank : members(call)) {
      maybe_think(rank);
      emit_touches(index, rank, true);
      // The step must flush by itself.
      if (!is_entangled()) emit(rank, Type::flush_all, index);
      emit(rank, Type::open, index);
      if (call.moves_blocks()) emit(rank, Type::start, index);
      emit(rank, Type::wait, index);
      emit_touches(index, rank, false);
      if (call.moves_blocks() && !has_touches) read(rank);
    }
    guard_touches(index);
    if (has_touches) std::ranges::for_each(members(call), read);
  }

  /// As from many threads, each with a team of its own: ranks meet the steps in different orders.
  void run_crowd(std::uint64_t steps) {
    std::vector<std::pair<int, int>> parts;
    for (std::uint64_t left = steps; left > 0; --left) {
      Call call = vote(any_team(), dice_.one_of({Operation::barrier, Operation::allreduce}));
      call.id = {dice_.next(), scenario_.first_step};
      const int index = add(call);
      for (const int rank : members(call)) parts.emplace_back(index, rank);
    }
    dice_.shuffle(parts);
    for (const auto& [index, rank] : parts) emit(rank, Type::open, index);
    dice_.shuffle(parts);
    for (const auto& [index, rank] : parts) {
      emit(rank, Type::wait, index);
      emit(rank, Type::forget, index);
    }
  }

  /// Ranks 0 and 1 keep many sums of 1 KiB open, for longer than a silence takes to be found.
  void sum_in_a_pair() {
    script_.teams[1] = {0, 1};
    std::vector<int> open;
    const auto finish = [&](int index) {
      for (const int rank : script_.teams[1]) {
        emit(rank, Type::wait, index);
        emit(rank, Type::forget, index);
      }
    };
    for (int left = 600; left > 0; --left) {
      Call call = vote(1, Operation::allreduce);
      call.set_vote_bytes(kMaxVoteValues);
      call.id = {dice_.next(), scenario_.first_step};
      open.push_back(add(call));
      for (const int rank : members(call)) emit(rank, Type::open, open.back());
      if (std::ssize(open) < scenario_.open_sums) continue;
      finish(open.front());
      open.erase(open.begin());
    }
    std::ranges::for_each(open, finish);
  }

  /// Rank 0 sends rank 2 a large block, and meanwhile meets the other ranks in a barrier.
  void vote_beside_bulk() {
    script_.teams[1] = {0, 2};
    script_.teams[2] = script_.teams[0];
    std::erase(script_.teams[2], 2);
    Call bulk = full_exchange(scenario_.is_mutual ? Pattern::alltoall : Pattern::scatter);
    bulk.team = 1;
    bulk.id = next_step(1);
    const int index = add(bulk);
    for (const int rank : members(bulk)) {
      emit(rank, Type::open, index);
      emit(rank, Type::start, index);
      emit(rank, Type::think, 0, dice_.below(scenario_.longest_think / 1us));
    }
    block_on(vote(2, Operation::barrier));
    for (const int rank : members(bulk)) {
      emit(rank, Type::wait, index);
      emit(rank, Type::read, index);
    }
  }

  /// Rank 0 puts to rank 2 as soon as it has passed a barrier of the world.
  void vote_before_bulk() {
    block_on(vote(0, Operation::barrier));
    const int letter = static_cast<int>(script_.letters.size());
    draw_letter(0, 2);
    for (std::uint64_t count = 1; count <= script_.letters[letter].strokes.size(); ++count) {
      emit(0, Type::put, letter, count);
      emit(0, Type::fence, letter, count);
    }
  }

  /// An all-to-all waits for the last rank. The others meet in barriers, a few of them at a time.
  void vote_beside_stuck_bulk() {
    script_.teams[1] = script_.teams[0];
    script_.teams[1].pop_back();
    Call bulk = full_exchange(Pattern::alltoall);
    bulk.id = next_step(0);
    const int stuck = add(bulk);
    emit(ranks_ - 1, Type::think, 0, 15s / 1us);
    for (int rank = 0; rank < ranks_; ++rank) {
      emit(rank, Type::open, stuck);
      emit(rank, Type::start, stuck);
    }
    const int at_a_time = dice_.one_of({1, 1, 4, 16});
    for (int batch = 0; batch < 30; ++batch) {
      std::vector<int> barriers(at_a_time);
      for (int& index : barriers) {
        Call call = vote(1, Operation::barrier);
        call.id = {dice_.next(), scenario_.first_step};
        index = add(call);
      }
      for (const int rank : script_.teams[1]) {
        for (const int index : barriers) {
          emit(rank, Type::think, 0, dice_.below(scenario_.longest_think / 1us / at_a_time));
          emit(rank, Type::open, index);
        }
        for (const int index : barriers) {
          emit(rank, Type::wait, index);
          emit(rank, Type::forget, index);
        }
      }
    }
    for (int rank = 0; rank < ranks_; ++rank) {
      emit(rank, Type::wait, stuck);
      emit(rank, Type::read, stuck);
    }
  }

  /// The ranks of node 1 are late for a barrier, after which all compute for long.
  void vote_late() {
    for (int rank = 0; rank < ranks_; ++rank) {
      if (scenario_.node_of[rank] == 1) emit(rank, Type::think, 0, 3s / 1us);
    }
    block_on(vote(0, Operation::barrier));
    script_.teams[1].clear();
    for (int rank = 0; rank < ranks_; ++rank) {
      const int node = scenario_.node_of[rank];
      if (node != 1) script_.teams[1].push_back(rank);
      if (node != 0 || !scenario_.waits_again) emit(rank, Type::think, 0, 12s / 1us);
    }
    if (scenario_.waits_again) block_on(vote(1, Operation::barrier));
  }

  /// The ranks compute, destroy a plan, and compute for long.
  void drop_plan() {
    Call call = full_exchange(dice_.one_of({Pattern::alltoall, Pattern::broadcast}));
    call.planned = call.is_abandoned = true;
    call.id = {dice_.next(), scenario_.first_step};
    const int index = add(call);
    for (int rank = 0; rank < ranks_; ++rank) {
      const bool is_first = rank == scenario_.plan_starter && scenario_.starts_plan_first;
      if (!is_first) emit(rank, Type::think, 0, 3s / 1us);
      if (rank == scenario_.plan_starter) {
        if (!is_first) emit(rank, Type::think, 0, dice_.below(2s / 1us));
        for (const Type type : {Type::open, Type::start, Type::wait}) emit(rank, type, index);
      } else {
        emit(rank, Type::bid_farewell, index);
      }
      emit(rank, Type::forget, index);
      emit(rank, Type::think, 0, 12s / 1us);
    }
  }

  /// As with Team::start: several steps of one team are started before any is awaited.
  void run_queue() {
    const int team = any_team();
    std::vector<int> queue;
    for (const int area : free_areas()) {
      Call call = dice_.chance(0.2) ? vote(team, Operation::allreduce) : any_exchange(team);
      call.send_area = call.receive_area = area;
      call.id = next_step(team);
      queue.push_back(add(call));
    }
    std::vector<int> any_order = queue;
    for (const int rank : script_.teams[team]) {
      for (const int index : queue) {
        maybe_think(rank);
        emit(rank, Type::open, index);
        emit(rank, Type::start, index);
      }
      dice_.shuffle(any_order);
      for (const int index : any_order) {
        emit(rank, Type::wait, index);
        if (script_.calls[index].moves_blocks()) emit(rank, Type::read, index);
      }
    }
  }

  /// Some members destroy a plan, released or not, while the others start its next step.
  void abandon_plan() {
    if (plans_.empty()) return run_plans();
    const std::size_t which = dice_.below(plans_.size());
    Plan& plan = plans_[which];
    reserve_step(plan);
    const int index = plan.released;
    script_.calls[index].is_abandoned = true;
    script_.calls[index].touches.clear();
    const std::vector<int>& team = members(plan.call);
    const int quitter = team[dice_.below(team.size())];
    const double share = dice_.one_of({0.0, 0.5, 1.0});
    for (const int rank : team) {
      const bool quits = rank == quitter || dice_.chance(share);
      if (!quits || dice_.chance(0.5)) open_plan(plan, rank);
      if (scenario_.marks_ready && dice_.chance(0.7)) mark_ready(plan, rank, 0, 1);
      maybe_think(rank);
      if (quits && plan.is_open[rank]) emit(rank, Type::withdraw, index);
      if (quits) emit(rank, Type::bid_farewell, index);
      for (const Type type : {Type::start, Type::wait, Type::read}) {
        if (!quits) emit(rank, type, index);
      }
      emit(rank, Type::forget, index);
    }
    plan = draw_plan(which);
  }

  Plan draw_plan(std::size_t number) {
    Call call = any_exchange(any_team());
    const bool is_in_place = call.send_area == call.receive_area;
    call.planned = true;
    call.send_area = 3 + 2 * static_cast<int>(number);
    call.receive_area = call.send_area + (is_in_place ? 0 : 1);
    call.id = {dice_.next(), scenario_.first_step};
    return {call, -1, std::vector<bool>(ranks_)};
  }

  void reserve_step(Plan& plan) {
    if (plan.released >= 0) return;
    plan.released = add(plan.call);
    draw_touches(plan.released);
    ++plan.call.id.step;
  }

  void open_plan(Plan& plan, int rank) {
    if (!plan.is_open[rank]) emit(rank, Type::open, plan.released);
    plan.is_open[rank] = true;
  }

  /// A few calls with shares that rise within that `half` of the `halves`, or stay.
  void mark_ready(Plan& plan, int rank, int half, int halves) {
    open_plan(plan, rank);
    const std::uint64_t width = Instruction::kShares / halves;
    for (std::uint64_t share = dice_.below(width); share < width; share += dice_.below(width)) {
      emit(rank, Type::ready, plan.released, half * width + share);
      if (dice_.chance(0.6)) emit(rank, Type::think, 0, dice_.scale(scenario_.longest_think / 1us));
    }
  }

  /// Other calls come between those of ready(), and not every member makes any.
  void mark_ready(const std::vector<Plan*>& plans) {
    for (const int half : {0, 1}) {
      in_any_order(plans, [&](Plan& plan, int rank) {
        if (dice_.chance(0.7)) mark_ready(plan, rank, half, 2);
      });
      if (dice_.chance(0.2)) write_letters();
      if (dice_.chance(0.2)) any_blocking_call();
    }
  }

  /// Visits the members of each plan, so that each rank meets its plans in an order of its own.
  template <class Visitor>
  void in_any_order(const std::vector<Plan*>& plans, Visitor visit) {
    std::vector<std::pair<Plan*, int>> parts;
    for (Plan* plan : plans) {
      for (const int rank : members(plan->call)) parts.emplace_back(plan, rank);
    }
    dice_.shuffle(parts);
    for (const auto& [plan, rank] : parts) visit(*plan, rank);
  }

  void run_plans() {
    while (plans_.empty() || (plans_.size() < Script::kPlans && dice_.chance(0.5)))
      plans_.push_back(draw_plan(plans_.size()));
    std::vector<Plan*> active;
    for (Plan& plan : plans_) {
      if (dice_.chance(0.8)) active.push_back(&plan);
    }
    for (Plan* plan : active) reserve_step(*plan);
    for (const Plan* plan : active) guard_touches(plan->released);
    if (scenario_.marks_ready) mark_ready(active);
    in_any_order(active, [&](Plan& plan, int rank) {
      if (is_entangled() && dice_.chance(0.5)) open_plan(plan, rank);
      emit_touches(plan.released, rank, true);
      open_plan(plan, rank);
      emit(rank, Type::start, plan.released);
      maybe_think(rank);
    });
    if (dice_.chance(0.3)) any_blocking_call();
    in_any_order(active, [&](Plan& plan, int rank) {
      emit(rank, dice_.chance(0.2) ? Type::poll : Type::wait, plan.released);
      emit_touches(plan.released, rank, false);
      maybe_think(rank);
      if (script_.calls[plan.released].touches.empty()) emit(rank, Type::read, plan.released);
      plan.is_open[rank] = false;
    });
    for (Plan* plan : active) {
      guard_touches(plan->released);
      for (const int rank : members(plan->call)) {
        if (!script_.calls[plan->released].touches.empty()) emit(rank, Type::read, plan->released);
      }
      plan->released = -1;
      const double early = dice_.one_of({0.0, 0.7, 1.0});
      if (early > 0) reserve_step(*plan);
      for (const int rank : members(plan->call)) {
        if (dice_.chance(early)) open_plan(*plan, rank);
      }
    }
  }

  void write_letters() {
    const int first = static_cast<int>(script_.letters.size());
    const int busy_source = dice_.between(0, ranks_ - 1);
    const int busy_target = dice_.between(0, ranks_ - 1);
    std::vector<int> awaited;
    for (int letter = first, end = first + dice_.between(1, 6); letter < end; ++letter) {
      const int source = dice_.chance(0.5) ? busy_source : dice_.between(0, ranks_ - 1);
      const int target = dice_.chance(0.4) ? busy_target : dice_.between(0, ranks_ - 1);
      draw_letter(source, target);
      const Letter& drawn = script_.letters[letter];
      for (std::uint64_t count = 1; count <= drawn.strokes.size(); ++count) {
        emit(source, Type::put, letter, count);
        if (count < drawn.strokes.size() || dice_.chance(0.5)) follow_stroke(letter, count);
      }
      if (dice_.chance(0.4)) continue;  // The source's next collective flushes it.
      emit(source, Type::signal, letter, drawn.last_mark());
      awaited.push_back(letter);
    }
    for (const int letter : awaited)
      emit(script_.letters[letter].target, Type::await_letter, letter);
  }

  void draw_letter(int source, int target) {
    Letter letter{source, target, letters_end_[target], 0, {}};
    // In a soak, rare bursts would take for ever to show every queue its greatest depth.
    const bool bursts = scenario_.work != Scenario::Work::soak;
    const std::uint64_t most =
        bursts ? std::clamp<std::uint64_t>(scenario_.call_bytes / 4, 20'000, 2 << 20) : 500;
    letter.body_bytes = dice_.chance(0.3) ? most : dice_.scale(most);
    letters_end_[target] = round_up(letter.body() + letter.body_bytes, sizeof(std::uint64_t));
    for (int count = dice_.between(1, 5); count > 0; --count) {
      const std::uint64_t offset = dice_.chance(0.5) ? 0 : dice_.below(letter.body_bytes);
      const std::uint64_t left = letter.body_bytes - offset;
      const std::uint64_t bytes = dice_.chance(0.6) ? left : dice_.scale(left);
      const std::uint64_t puts = bursts && dice_.chance(0.03) ? 700 : dice_.one_of({1, 1, 1, 7});
      letter.strokes.push_back({{offset, bytes}, divide_up(bytes, puts)});
    }
    letter.local = std::exchange(locals_end_[source], locals_end_[source] + 2 * letter.body_bytes);
    script_.private_bytes = std::max(script_.private_bytes, locals_end_[source]);
    script_.letters.push_back(std::move(letter));
  }

  /// Orders the next stroke behind this one, in one of the ways that a program can.
  void follow_stroke(int letter, std::uint64_t count) {
    const int source = script_.letters[letter].source;
    const Type fence = dice_.chance(0.25) ? Type::fence_all : Type::fence;
    const Type how =
        dice_.one_of({Type::fence, Type::put_marker, Type::put_marker, Type::signal, Type::flush,
                      Type::flush_all, Type::get, Type::atomic, Type::start_get});
    if (how == Type::put_marker || how == Type::get || how == Type::start_get ||
        how == Type::atomic)
      emit(source, fence, letter);
    emit(source, how == Type::fence ? fence : how, letter, count);
    if (how == Type::signal || how == Type::start_get) emit(source, fence, letter);
  }

  /// The workers, who are team 1, are the first rank of each node and some others.
  void draw_workers() {
    std::vector<int>& workers = script_.teams[1];
    workers.clear();
    std::vector<bool> has_worker(scenario_.nodes);
    for (int rank = 0; rank < ranks_; ++rank) {
      if (has_worker[scenario_.node_of[rank]] && dice_.chance(0.8)) continue;
      has_worker[scenario_.node_of[rank]] = true;
      workers.push_back(rank);
    }
    // The chatter gets time to fill the pools and shrink the windows.
    const std::uint64_t head_start = dice_.below(scenario_.longest_think / 1us);
    for (const int rank : workers) emit(rank, Type::think, 0, head_start);
  }

  void work_beside_chatter(int round) {
    if (round == 0) draw_workers();
    const std::vector<int>& workers = script_.teams[1];
    for (const int rank : workers) {
      if (dice_.chance(0.5)) continue;
      const int letter = static_cast<int>(script_.letters.size());
      const bool sends = dice_.chance(0.5);
      const int source = sends ? workers.front() : rank;
      draw_letter(source, sends ? rank : workers.front());
      for (std::uint64_t count = 1; count <= script_.letters[letter].strokes.size(); ++count) {
        emit(source, Type::put, letter, count);
        follow_stroke(letter, count);
      }
    }
    block_on(any_exchange(1));
  }

  /// Each of the other ranks chatters until the workers, who are done by now, say so.
  void end_chatter() {
    const std::vector<int>& workers = script_.teams[1];
    block_on(vote(1, Operation::barrier));
    for (int rank = 0; rank < ranks_; ++rank) {
      if (std::ranges::count(workers, rank) != 0) continue;
      const int letter = static_cast<int>(script_.letters.size());
      draw_letter(workers.front(), rank);
      script_.letters[letter].strokes.resize(1);
      emit(workers.front(), Type::put, letter, 1);
      emit(workers.front(), Type::signal, letter, script_.letters[letter].last_mark());
      emit(rank, Type::chatter, letter, script_.chatter.size());
      script_.chatter.push_back(draw_chatter(rank));
    }
  }

  Chatter draw_chatter(int rank) {
    Chatter chatter{
        dice_.chance(0.5),
        dice_.one_of<std::uint64_t>({8, 8, 8, 1000, 1000, 4000, 15'000, Chatter::kMostBytes}),
        {}};
    const int at_once = dice_.one_of({1, 3});
    const double share = dice_.one_of({0.3, 1.0, 1.0});
    for (const int target : script_.teams[1]) {
      if (scenario_.node_of[target] != scenario_.node_of[rank] && dice_.chance(share))
        chatter.targets.insert(chatter.targets.end(), at_once, target);
    }
    return chatter;
  }

  void leave() {
    for (const Plan& plan : plans_) {
      for (const int rank : members(plan.call)) {
        if (plan.is_open[rank] && dice_.chance(0.8)) emit(rank, Type::withdraw, plan.released);
      }
    }
    if (scenario_.leaves_early && ranks_ > 1) {
      Call barrier = vote(0, Operation::barrier);
      barrier.dissenter = dice_.between(0, ranks_ - 1);
      barrier.dissenter_leaves = true;
      block_on(barrier);
    }
    block_on(vote(world_, Operation::leave));
    for (const int rank : script_.teams[world_]) emit(rank, Type::await_end);
  }

  const Scenario& scenario_;
  Dice dice_;
  int ranks_;      ///< Those of team 0, which leaves out a bystander.
  int world_ = 0;  ///< The team that joins and leaves.
  Script script_;
  std::vector<std::uint64_t> steps_;         ///< The next of each team.
  std::vector<std::uint64_t> letters_end_;   ///< By target.
  std::map<int, std::uint64_t> locals_end_;  ///< By source.
  std::vector<Plan> plans_;
};

}  // namespace

Bytes contents(std::uint64_t key, std::uint64_t bytes) {
  constexpr std::size_t kStarts = 1 << 18;
  constexpr std::size_t kLongest = 4 << 20;
  static const std::vector<std::uint64_t> kPool = [] {
    std::vector<std::uint64_t> pool((kStarts + kLongest) / sizeof(std::uint64_t));
    std::ranges::generate(pool, [random = Random(0)]() mutable { return random.next(); });
    return pool;
  }();
  return std::as_bytes(std::span(kPool)).subspan(key % kStarts, bytes);
}

Script write_script(const Scenario& scenario) { return Writer(scenario).write(); }

}  // namespace landfall::sim
