#include "collective/steps.hpp"

#include "base/assert.hpp"

namespace landfall {
namespace {

/// For all steps together. The thread that copies also shows that the rank is alive.
constexpr std::uint64_t kMostCopiedInAPass = 16 * kCopyBytesPerPass;

/// Comparing large arrays holds up the error of the rank's other threads. So it ends with the
/// node's halt, after which no step touches anything.
bool meet(const Node& node, const Footprint& footprint, const auto& addresses) try {
  return footprint.overlaps(addresses, Stamina([&] { return node.has_halted(); }));
} catch (const Stamina::Needless&) {
  return false;
}

}  // namespace

Steps::Steps(StepParts parts)
    : parts_(std::move(parts)), slots_(parts_.node, parts_.local, parts_.memory) {}

void Steps::add(std::uint64_t context, const std::shared_ptr<const Membership>& team,
                Workspace room) {
  inboxes_.add(context);
  contexts_.try_emplace(context, *this, context, team, std::move(room));
}

Step& Steps::open(const VoteHeader& vote, const Schedule* schedule) {
  Context& context = contexts_.at(vote.id.context);
  LANDFALL_ASSERT(!inboxes_.is_decided(vote.id));
  Step& step = context.undecided.emplace_back(parts_, context.neighbours, vote, schedule,
                                              inboxes_.of(vote.id));
  step.position = std::prev(context.undecided.end());
  if (context.undecided.size() == 1)
    (step.is_background() ? background_ : active_).push_back(&context);
  if (schedule == nullptr) return step;
  step.place = with_blocks_.size();
  with_blocks_.push_back({&step, schedule->reads().hull(), schedule->writes().hull()});
  return step;
}

void Steps::mark_ready(Step& step, Fraction ready, std::uint64_t mark) {
  step.mark_ready(ready, mark);
  wake(step);
}

void Steps::start(Step& step, Bytes values, std::uint64_t mark, Time now) {
  step.start(values, mark, now);
  has_started_on_socket_ |= step.is_driven_by(Driver::ranks);
  wake(step);
}

void Steps::wake(const Step& step) {
  Context& context = contexts_.at(step.vote().id.context);
  if (!context.is_parked) return;
  set_parked(context, false);
  active_.push_back(&context);
}

void Steps::set_parked(Context& context, bool is_parked) {
  if (is_parked == std::exchange(context.is_parked, is_parked)) return;
  if (context.undecided.front().is_driven_by(Driver::ranks))
    parked_on_socket_ += is_parked ? 1 : -1;
}

void Steps::close(Step& step) {
  const bool is_decided = step.state() == Step::State::decided;
  LANDFALL_ASSERT(is_decided || step.state() == Step::State::released || parts_.node.has_halted());
  const std::uint64_t id = step.vote().id.context;
  Context& context = contexts_.at(id);
  if (step.schedule() != nullptr) {
    with_blocks_.back().step->place = step.place;
    with_blocks_[step.place] = with_blocks_.back();
    with_blocks_.pop_back();
  }
  if (!is_decided) set_parked(context, false);
  (is_decided ? context.decided : context.undecided).erase(step.position);
  if (is_decided || !context.undecided.empty()) return;
  std::erase(active_, &context);
  std::erase(background_, &context);
}

void Steps::forget(std::uint64_t context) {
  const auto found = contexts_.find(context);
  if (found == contexts_.end()) return;
  found->second.is_forgotten = true;
  if (found->second.undecided.empty()) erase(context);
}

void Steps::show_farewells() const {
  const int rank = parts_.node.ranks[parts_.local].rank;
  for (const auto& [id, context] : contexts_) {
    if (context.is_forgotten) parts_.node.status.leavers.add_farewell(rank, id);
  }
}

void Steps::erase(std::uint64_t context) {
  contexts_.erase(context);
  inboxes_.forget(context);
}

/// Runs `action` on the first step of each, and moves on from those that it leaves decided.
bool Steps::advance(std::vector<Context*>& contexts, const std::function<bool(Step&)>& action) {
  bool worked = false;
  std::erase_if(contexts, [&](Context* context) {
    Step& step = context->undecided.front();
    worked |= action(step);
    if (step.state() != Step::State::decided) return false;
    const StepId id = step.vote().id;
    if (!step.is_background()) ++decided_;
    context->decided.splice(context->decided.end(), context->undecided, context->undecided.begin());
    inboxes_.on_decided(id);
    if (!context->undecided.empty()) return false;
    if (context->is_forgotten) erase(id.context);
    return true;
  });
  return worked;
}

/// Runs `action` on the active steps. Those that may not copy in this pass go first in the next.
bool Steps::share_pass(const std::function<bool(Step&, bool may_copy)>& action) {
  std::uint64_t copied = 0;
  std::ptrdiff_t passed_over = 0;
  const bool worked = advance(active_, [&](Step& step) {
    const bool may_copy = copied < kMostCopiedInAPass;
    const std::uint64_t before = step.copied();
    const bool has_worked = action(step, may_copy);
    copied += std::max(step.copied(), before) - before;
    passed_over += may_copy ? 0 : 1;
    return has_worked;
  });
  std::rotate(active_.begin(), active_.end() - std::min(passed_over, std::ssize(active_)),
              active_.end());
  return worked;
}

void Steps::prepare(Time now) {
  if (!std::exchange(has_started_on_socket_, false)) return;
  share_pass([&](Step& step, bool may_copy) {
    return step.state() == Step::State::started && step.prepare(now, may_copy);
  });
}

bool Steps::advance(Time now) {
  const bool worked =
      share_pass([&](Step& step, bool may_copy) { return step.advance(now, may_copy); });
  std::erase_if(active_, [&](Context* context) {
    const std::list<Step>& steps = context->undecided;
    set_parked(*context, steps.size() == 1 && steps.front().is_idle());
    return context->is_parked;
  });
  return worked;
}

bool Steps::copy() {
  return share_pass([](Step& step, bool may_copy) { return may_copy && step.copy(); });
}

void Steps::settle() {
  advance(active_, [](Step& step) { return step.settle(), false; });
}

void Steps::tend(Time now) {
  while (advance(background_, [&](Step& step) { return step.advance(now); })) {
  }
  for (Context* context : active_) context->undecided.front().complain_if_stuck(now);
}

bool Steps::hasten() {
  bool was_held = false;
  for (Context* context : background_) was_held |= context->undecided.front().hasten();
  return was_held;
}

bool Steps::needs_socket() const {
  return parked_on_socket_ != 0 || std::ranges::any_of(active_, [](const Context* context) {
           return context->undecided.front().needs_socket();
         });
}

bool Steps::has_at_work(Driver driver) const {
  return std::ranges::any_of(active_, [&](const Context* context) {
    return context->undecided.front().is_driven_by(driver);
  });
}

Time Steps::deadline() const {
  Time deadline = kNever;
  for (const Context* context : active_)
    deadline = std::min(deadline, context->undecided.front().deadline());
  return deadline;
}

bool Steps::fills(const Footprint& cells, const Schedule* except) const {
  return std::ranges::any_of(with_blocks_, [&](const WithBlocks& step) {
    return overlap(step.writes, cells.hull()) && step->schedule() != except &&
           meet(parts_.node, step->schedule()->writes(), cells);
  });
}

bool Steps::fills_now(const Footprint& cells) const {
  return std::ranges::any_of(with_blocks_, [&](const WithBlocks& step) {
    return overlap(step.writes, cells.hull()) &&
           (step->state() != Step::State::released || !step->schedule()->is_in_place()) &&
           meet(parts_.node, step->schedule()->writes(), cells);
  });
}

bool Steps::sends(const Footprint& cells) const {
  return std::ranges::any_of(with_blocks_, [&](const WithBlocks& step) {
    return overlap(step.reads, cells.hull()) && step->holds_send() &&
           meet(parts_.node, step->schedule()->reads(), cells);
  });
}

bool Steps::needs(const Extent& extent) const {
  return std::ranges::any_of(with_blocks_, [&](const WithBlocks& step) {
    return (overlap(step.writes, extent) &&
            meet(parts_.node, step->schedule()->writes(), extent)) ||
           (overlap(step.reads, extent) && meet(parts_.node, step->schedule()->reads(), extent));
  });
}

bool Steps::sends_early_from(const Extent& addresses) const {
  return std::ranges::any_of(with_blocks_, [&](const WithBlocks& step) {
    return overlap(step.reads, addresses) && step->state() == Step::State::released &&
           step->holds_send() && meet(parts_.node, step->schedule()->reads(), addresses);
  });
}

bool Steps::has_started_step() const {
  return std::ranges::any_of(with_blocks_, [](const WithBlocks& step) {
    return step->state() != Step::State::released && step->state() != Step::State::decided;
  });
}

bool Steps::moves_blocks() const {
  return std::ranges::any_of(with_blocks_, [](const WithBlocks& step) {
    return step->is_staging() ||
           (step->knows_all_entered() && step->state() != Step::State::decided);
  });
}

}  // namespace landfall
