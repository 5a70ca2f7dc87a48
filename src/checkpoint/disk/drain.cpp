#include "checkpoint/disk/drain.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace landfall::disk {
namespace {

using namespace std::chrono_literals;

/// A node whose file has not grown for so long is taken for lost. If it is not, its part is only
/// written twice.
constexpr Duration kQuiet = 1s;
/// How long a node with a full disk waits for node 0 to remove an old checkpoint.
constexpr Duration kLongestRemoval = 10s;
/// A file does not grow while it is synced. Node 0 waits so long before it reports an older step.
constexpr Duration kLongestSync = 10s;

constexpr const char* kCannotFollow = "cannot follow the other nodes";

bool may_pass(const DiskError& error) { return error.is_lack_of_room() || error.number == EIO; }

bool finds_room(const std::function<void()>& work) try {
  work();
  return true;
} catch (const DiskError& error) {
  if (!error.is_lack_of_room()) throw;
  return false;
}

}  // namespace

void Drain::open(Tenancy::Right right, const Tenancy::Patience& patience) {
  opening_ = {right, patience};
  reporter_.set_refused(false);
  try {
    take();
  } catch (const DiskError& error) {
    if (!tenancy_.is_entitled() || !may_pass(error)) throw;
    reporter_.guarded("checkpoints cannot go to disk for now", [] { throw; });
  } catch (const Superseded&) {
    // A run that has its checkpoint in memory goes on without the disk.
    if (right == Tenancy::Right::resume) reporter_.guarded("", [] { throw; });
    if (reporter_.is_refused()) return;
    reporter_.set_refused(true);
    throw;
  } catch (const Refusal&) {
    reporter_.set_refused(true);
    throw;
  }
}

void Drain::take() {
  if (!opening_ || tenancy_.is_held()) return;
  const bool lacks_own_run = opening_->first == Tenancy::Right::resume &&
                             tenancy_.claim().attempt > 1 && tenancy_.folder().claims().empty();
  try {
    tenancy_.take(opening_->first, opening_->second);
  } catch (const DiskError& error) {
    if (!may_pass(error) || !tenancy_.displace() || !error.is_lack_of_room()) throw;
    retention_.remove_for_claim();
    tenancy_.take(opening_->first, opening_->second);
  }
  status_.has_claim = true;
  host_.show(status_);
  if (lacks_own_run) {
    host_.say(
        fmt::format("{} on node 0 lacks what this run has written there. It was removed, or is not "
                    "shared with this machine",
                    tenancy_.folder().root().string()));
  }
  retention_.count_newest();
}

std::optional<bool> Drain::join() {
  try {
    scribe_.probe(tenancy_.folder().path());
    return tenancy_.find();
  } catch (const DiskError& error) {
    if (error.number == ENOENT) return false;
    if (!may_pass(error)) throw;
    return std::nullopt;
  }
}

bool Drain::attach() {
  if (!tenancy_.is_held()) {
    reporter_.guarded("checkpoints cannot go to disk for now",
                      [&] { node_ == 0 ? take() : static_cast<void>(tenancy_.find()); });
  }
  if (tenancy_.is_held() && !std::exchange(status_.has_claim, true)) host_.show(status_);
  return tenancy_.is_held() && !reporter_.is_refused();
}

bool Drain::advance() {
  if (host_.orders().confirmed == 0) return false;
  if (!attach()) return !reporter_.is_refused();
  for (;;) {
    // The orders come first: a new target shows that the last has all the parts it will get.
    const Orders orders = host_.orders();
    look();
    if (orders.is_closing || reporter_.is_refused()) return false;
    is_shared_ = status_.sealed != 0;
    awaited_.erase(awaited_.begin(), awaited_.lower_bound(orders.target));
    retention_.tidy(orders.target);
    // A node whose part has failed goes on to the newest, and the others must follow it.
    if (!awaited_.empty() && awaited_.begin()->first < orders.confirmed &&
        skips(awaited_.begin()->first))
      continue;
    if (orders.target > status_.done) {
      write(orders, orders.target, node_);
    } else if (orders.confirmed >
                   (orders.held.contains(orders.confirmed) ? tried_ : status_.done) &&
               awaited_.empty()) {
      // The ranks choose a target only in their next checkpoint, which may be hours away.
      write(orders, orders.confirmed, node_);
    } else {
      return !awaited_.empty() && (node_ == 0 || orders.confirmed > status_.done);
    }
  }
}

void Drain::write(const Orders& orders, std::uint64_t sequence, int part) {
  if (const auto found = orders.held.find(sequence); found != orders.held.end()) {
    const Snapshot& snapshot = *found->second;
    bool is_dropped = false;
    const auto is_wanted = [&] { return host_.orders().wants(sequence); };
    const auto work = [&] {
      try {
        with_room(sequence, part,
                  [&] { is_dropped = !scribe_.write_part(snapshot, part, is_wanted); });
      } catch (const DiskError& error) {
        // The ranks reuse its memory as soon as they have sent newer orders.
        host_.await_sent_orders();
        if (error.number != ENOMEM || is_wanted()) throw;
        is_dropped = true;
      }
      if (!is_dropped) awaited_[sequence] = snapshot.step;
      reporter_.note_part_written();
      has_waited_in_vain_ &= orders.is_closing;
    };
    reporter_.guarded(
        fmt::format("the checkpoint of step {} does not reach the disk", snapshot.step), work,
        sequence);
    if (is_dropped) return;
    tried_ = std::max(tried_, sequence);
    look();
  }
  status_.done = std::max(status_.done, sequence);
  host_.show(status_);
}

void Drain::with_room(std::uint64_t sequence, int part, const std::function<void()>& work) {
  if (finds_room(work)) return;
  if (node_ == 0) {
    look();
    retention_.tidy_again();
  }
  const auto is_room_held = [&] {
    return host_.orders().wants(sequence) &&
           ((node_ != 0 && scribe_.has_surplus(sequence)) ||
            (part != node_ && scribe_.has_open_draft(sequence, part)));
  };
  Duration waited{};
  while (!has_waited_in_vain_ && is_room_held()) {
    tenancy_.folder().storage().sleep(look_period());
    waited += look_period();
    has_waited_in_vain_ = waited >= kLongestRemoval;
  }
  if ((has_waited_in_vain_ || waited > Duration()) && host_.orders().is_closing) {
    if (has_waited_in_vain_) retention_.remove_for_lost_nodes(sequence, part);
    if (finds_room(work)) return;
    tenancy_.folder().storage().sleep(kQuiet);  // A node and its stand-in may both have waited.
  }
  work();
}

void Drain::seal(std::uint64_t sequence, std::optional<std::uint64_t> step) {
  if (!scribe_.seal(sequence)) return;
  const Key key = tenancy_.key_of(sequence);
  if (!step) step = tenancy_.folder().record_of(key).step;
  retention_.count(key, *step);
  awaited_.erase(awaited_.begin(), awaited_.upper_bound(sequence));
  if (sequence <= status_.sealed) return;
  status_.sealed = sequence;
  host_.show(status_);
  if (reporter_.forget_errors())
    host_.say(fmt::format("the disk works again, and has the checkpoint of step {}", *step));
}

void Drain::look() {
  for (const auto& each : std::map(awaited_)) {
    if (!reporter_.guarded(
            fmt::format("the checkpoint of step {} does not reach the disk", each.second),
            [&] { seal(each.first, each.second); }, each.first)) {
      awaited_.erase(each.first);
    }
  }
}

bool Drain::flush(std::uint64_t sequence) {
  const auto is_written = [&] { return status_.sealed >= sequence || awaited_.contains(sequence); };
  if (attach() && !is_written()) {
    retention_.tidy(status_.sealed);  // Requests in turn may leave no time for advance().
    write(host_.orders(), sequence, node_);
  }
  return is_written();
}

bool Drain::is_on_disk(std::uint64_t sequence) {
  if (awaited_.contains(sequence))
    scribe_.refresh(tenancy_.folder().path_of(tenancy_.key_of(sequence)));
  look();
  if (const auto found = awaited_.find(sequence);
      found != awaited_.end() && reporter_.is_new(ENOENT)) {
    host_.say(
        fmt::format("the checkpoint of step {} does not reach the disk: node 0 does not see "
                    "what the others have written to {}",
                    found->second, tenancy_.folder().root().string()));
  }
  return status_.sealed >= sequence;
}

bool Drain::skips(std::uint64_t sequence) {
  const auto held = host_.orders().held;
  const auto next = held.upper_bound(sequence);
  bool is_overtaken = false;
  if (status_.sealed < sequence && next != held.end())
    reporter_.guarded(
        kCannotFollow, [&] { is_overtaken = scribe_.is_overtaken(sequence, next->first); },
        sequence);
  if (!is_overtaken) return false;
  awaited_.erase(sequence);
  retention_.tidy(next->first);
  return true;
}

void Drain::await_others(const Snapshot& snapshot, Duration quiet, Duration longest_sync) {
  const std::uint64_t sequence = snapshot.sequence;
  std::optional<std::pair<bool, std::uint64_t>> before;
  Duration unchanged{};
  for (Duration waited = kQuiet;; waited += look_period()) {
    look();
    if (!awaited_.contains(sequence) || skips(sequence)) return;
    if (waited >= kQuiet) {
      bool goes_on = false;
      const auto follow = [&] {
        // A late node may have filled the disk with a part that nobody wants any more.
        const bool has_surplus = node_ == 0 && scribe_.has_surplus(sequence);
        if (has_surplus) retention_.tidy_again();
        const std::pair now(has_surplus, scribe_.fingerprint(sequence, snapshot));
        unchanged = std::exchange(before, now) == now ? unchanged + waited : Duration();
        goes_on =
            unchanged < quiet || (unchanged < longest_sync && scribe_.has_open_draft(sequence));
      };
      reporter_.guarded(kCannotFollow, follow, sequence);
      if (!goes_on) return look();
      waited = {};
    }
    tenancy_.folder().storage().sleep(look_period());
  }
}

void Drain::finish(const Orders& orders, std::uint64_t sequence) {
  const Snapshot& snapshot = *orders.held.at(sequence);
  if (skips(sequence)) return;
  flush(sequence);
  await_others(snapshot, kQuiet);
  for (const auto& part : snapshot.parts) {
    bool is_there = true;
    if (!awaited_.contains(sequence)) break;
    reporter_.guarded(
        kCannotFollow, [&] { is_there = scribe_.has_part(sequence, part.first); }, sequence);
    if (!is_there) write(orders, sequence, part.first);
  }
  if (orders.held.contains(sequence + 1)) {
    // The next one must not take the room for which a stand-in may be waiting.
    await_others(snapshot, kLongestRemoval + 5 * kQuiet);
  } else if (node_ == 0) {
    // The next job must not claim the folder while another node still stands in for a lost one.
    await_others(snapshot, 2 * kQuiet, kLongestSync);
  }
}

void Drain::close() {
  const Orders orders = host_.orders();
  // Another node may have seen one confirmed that this node only holds.
  std::vector<std::uint64_t> wanted;
  for (const auto& [sequence, snapshot] : orders.held) {
    if (orders.wants(sequence)) wanted.push_back(sequence);
  }
  if (wanted.empty()) return;
  for (Duration waited{}; !attach(); waited += look_period()) {
    if (node_ == 0 || reporter_.is_refused() || waited >= kQuiet + orders.wait_for_claim) return;
    tenancy_.folder().storage().sleep(look_period());
  }
  look();
  // One at a time, since the disk may have room for only one.
  for (const std::uint64_t sequence : wanted) {
    // The parts of an abandoned target may take that room.
    retention_.tidy(status_.sealed + 1 == sequence ? sequence : wanted.front());
    finish(orders, sequence);
  }
  retention_.tidy(wanted.front());
  // The node with node 0's second copies stands in for this too. Until the end, node 0 may remove
  // a checkpoint that only others have seen whole, and a mark would make that look like a loss.
  const auto last = orders.held.find(status_.sealed);
  if (node_ != 0 && !reporter_.is_refused() && last != orders.held.end() &&
      last->second->parts.contains(0))
    retention_.mark_whole(tenancy_.key_of(last->first), last->second->step);
}

void Drain::release(bool is_finished) {
  if (!(is_finished ? tenancy_.can_record_end() : tenancy_.is_held())) return;
  const bool is_released = reporter_.guarded(
      is_finished ? "the run has finished, but its folder does not say so, and would be resumed"
                  : "cannot release the folder of checkpoints",
      [&] {
        reporter_.forget_errors();
        tenancy_.release(is_finished);
      });
  if (!is_released || is_finished || host_.orders().held.empty()) return;
  const std::string where = tenancy_.folder().root();
  if (host_.orders().is_unshared && !is_shared_) {
    return host_.say(fmt::format(
        "not all nodes share {}, so the next run may not find the last checkpoint", where));
  }
  host_.say(status_.step_on_disk ? fmt::format("the checkpoint of step {} is on disk in {}",
                                               *status_.step_on_disk, where)
                                 : fmt::format("no checkpoint is on disk in {}", where));
}

}  // namespace landfall::disk
