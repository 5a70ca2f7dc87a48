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

bool Drain::guarded(const std::string& failure, const std::function<void()>& work,
                    std::uint64_t sequence) {
  if (is_refused_) return false;
  try {
    work();
    return true;
  } catch (const DiskError& error) {
    if (error.is_absence() && may_be_removed(sequence)) return false;
    if (error.number == EIDRM) {  // The folder has been removed.
      status_.step_on_disk.reset();
      host_.show(status_);
    }
    if (told_.insert(error.number).second) host_.say(failure + ": " + error.what());
  } catch (const Refusal& refusal) {
    is_refused_ = true;
    status_.done = UINT64_MAX;
    host_.show(status_);
    if (node_ == 0) host_.say(fmt::format("no more checkpoints go to disk: {}", refusal.what()));
  }
  return false;
}

bool Drain::may_be_removed(std::uint64_t sequence) {
  const Orders orders = host_.orders();
  if (node_ == 0 || orders.held.upper_bound(sequence) == orders.held.end()) return false;
  if (!orders.wants(sequence)) return true;
  // Node 0 may have learnt sooner that the job has ended.
  if (excused_ == 0) excused_ = sequence;
  return excused_ == sequence;  // Two in a row are a fault of the disk.
}

void Drain::open(Tenancy::Right right, const Tenancy::Patience& patience) {
  opening_ = {right, patience};
  is_refused_ = false;
  try {
    take();
  } catch (const DiskError& error) {
    if (!tenancy_.is_entitled() || !may_pass(error)) throw;
    guarded("checkpoints cannot go to disk for now", [] { throw; });
  } catch (const Superseded&) {
    // A run that has its checkpoint in memory goes on without the disk.
    if (right == Tenancy::Right::resume) guarded("", [] { throw; });
    if (!std::exchange(is_refused_, true)) throw;
  } catch (const Refusal&) {
    is_refused_ = true;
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
    if (host_.orders().confirmed != 0) count_newest();  // No restore will name one any more.
    // What a killed job has left may be all that fills the disk.
    tell_of(scribe_.remove_before(last_but_one_, tenancy_.first_key(),
                                  last_ == Key{} ? std::set<Key>() : damaged_));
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
  count_newest();
}

void Drain::count_newest() {
  if (last_ != Key{} || restored_) return;
  // A writer that replaces a killed one finds checkpoints under its own claim.
  const Key limit = tenancy_.is_held() ? tenancy_.key_of(UINT64_MAX) : tenancy_.first_key();
  if (const auto newest = find_sound(limit)) note_restored(newest->first, newest->second.step);
}

std::optional<std::pair<Key, Record>> Drain::find_sound(const Key& limit) {
  auto newest = tenancy_.folder().newest(
      limit, [&](const Key& key, const DiskError&) { damaged_.insert(key); });
  if (!newest || !scribe_.is_passed_over(newest->first)) return newest;
  damaged_.insert(newest->first);
  return find_sound(newest->first);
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

void Drain::note_damaged(const Key& key) {
  damaged_.insert(key);
  guarded("a damaged checkpoint is not marked", [&] { scribe_.mark_passed_over(key); });
}

void Drain::note_restored(const Key& key, std::uint64_t step) {
  last_ = last_but_one_ = {};
  doubles_.clear();
  status_.step_on_disk.reset();
  host_.show(status_);  // The step that it showed may be a damaged one's.
  restored_ = {key, step};
  count_restored();
  host_.show(status_);
}

void Drain::count_restored() {
  if (!restored_) return;
  const std::pair restored = *restored_;
  const Folder& folder = tenancy_.folder();
  guarded(fmt::format("the checkpoint of step {} may not be on disk", restored.second), [&] {
    // Its writer may have been killed between the record and these.
    folder.storage().sync_folder(folder.path_of(restored.first));
    folder.storage().sync_folder(folder.path());
    count(restored.first, restored.second);
    auto older = find_sound(restored.first);
    for (; older && repeats_last(older->first, older->second.step);
         older = find_sound(older->first))
      note_double(older->first);
    if (older) {
      folder.storage().sync_folder(folder.path_of(older->first));
      last_but_one_ = std::max(last_but_one_, older->first);
    }
    restored_.reset();
    // A lost node may have left half a part beside the one that its stand-in wrote.
    for (const Key& key : {last_, last_but_one_}) {
      if (tenancy_.is_held() && key < tenancy_.key_of(0)) scribe_.remove_drafts(key);
    }
  });
}

void Drain::mark_whole(const Key& key, std::uint64_t step) try {
  scribe_.mark_whole(key);
} catch (const DiskError& error) {
  if (std::exchange(has_told_of_marks_, true)) return;
  host_.say(
      fmt::format("the checkpoint of step {} is whole, but not marked so: {}", step, error.what()));
}

void Drain::count(const Key& key, std::uint64_t step) {
  if (node_ == 0 && tenancy_.is_held()) mark_whole(key, step);
  damaged_.erase(key);
  if (key != last_ && repeats_last(key, step)) {
    note_double(std::min(key, last_));
  } else if (key != last_) {
    last_but_one_ = std::max(last_but_one_, std::min(key, last_));
  }
  if (key < last_) return;
  last_ = key;
  status_.step_on_disk = step;
}

bool Drain::repeats_last(const Key& key, std::uint64_t step) const {
  return node_ == 0 && status_.step_on_disk == step && tenancy_.folder().are_alike(key, last_);
}

void Drain::note_double(const Key& key) {
  doubles_.insert(key);
  tidied_ = {};
}

bool Drain::attach() {
  if (!tenancy_.is_held()) {
    guarded("checkpoints cannot go to disk for now",
            [&] { node_ == 0 ? take() : static_cast<void>(tenancy_.find()); });
  }
  if (tenancy_.is_held() && !std::exchange(status_.has_claim, true)) host_.show(status_);
  return tenancy_.is_held() && !is_refused_;
}

bool Drain::advance() {
  if (host_.orders().confirmed == 0) return false;
  if (!attach()) return !is_refused_;
  for (;;) {
    // The orders come first: a new target shows that the last has all the parts it will get.
    const Orders orders = host_.orders();
    look();
    if (orders.is_closing || is_refused_) return false;
    is_shared_ = status_.sealed != 0;
    awaited_.erase(awaited_.begin(), awaited_.lower_bound(orders.target));
    tidy(orders.target);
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
      excused_ = 0;
      has_waited_in_vain_ &= orders.is_closing;
    };
    guarded(fmt::format("the checkpoint of step {} does not reach the disk", snapshot.step), work,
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
    tidy_again();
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
    if (has_waited_in_vain_) remove_for_lost_nodes(sequence, part);
    if (finds_room(work)) return;
    tenancy_.folder().storage().sleep(kQuiet);  // A node and its stand-in may both have waited.
  }
  work();
}

void Drain::remove_for_lost_nodes(std::uint64_t sequence, int part) {
  if (part != node_) scribe_.remove_drafts(tenancy_.key_of(sequence), part);
  if (node_ == 0) return;
  if (const auto newest = find_sound(tenancy_.key_of(sequence)))
    note_restored(newest->first, newest->second.step);
  tell_of(scribe_.remove_before(last_but_one_, tenancy_.key_of(oldest_wanted_), {}));
}

void Drain::seal(std::uint64_t sequence, std::optional<std::uint64_t> step) {
  if (!scribe_.seal(sequence)) return;
  const Key key = tenancy_.key_of(sequence);
  if (!step) step = tenancy_.folder().record_of(key).step;
  count(key, *step);
  awaited_.erase(awaited_.begin(), awaited_.upper_bound(sequence));
  if (sequence <= status_.sealed) return;
  status_.sealed = sequence;
  host_.show(status_);
  if (!std::exchange(told_, {}).empty())
    host_.say(fmt::format("the disk works again, and has the checkpoint of step {}", *step));
}

void Drain::look() {
  for (const auto& each : std::map(awaited_)) {
    if (!guarded(
            fmt::format("the checkpoint of step {} does not reach the disk", each.second),
            [&] { seal(each.first, each.second); }, each.first)) {
      awaited_.erase(each.first);
    }
  }
}

void Drain::recount() {
  const Folder& folder = tenancy_.folder();
  const std::string failure = "an earlier checkpoint may not be on disk";
  std::vector<Key> keys;
  if (!guarded(failure, [&] { keys = folder.checkpoints(); })) return;
  if (restored_ && guarded(failure, [&] { tenancy_.check(); })) count_restored();
  for (const Key& key : keys) {
    if (key != tenancy_.key_of(key.sequence) || key.sequence >= oldest_wanted_ ||
        key <= last_but_one_ || key == last_ || doubles_.contains(key))
      continue;
    // After a failed sync, another proves something only if the folder has changed since.
    for (const Path& each : {folder.path_of(key), folder.path()}) scribe_.refresh(each);
    if (!guarded(failure, [&] { seal(key.sequence, std::nullopt); })) damaged_.insert(key);
  }
}

void Drain::tidy(std::uint64_t sequence) {
  oldest_wanted_ = std::max({oldest_wanted_, sequence, status_.sealed});
  const auto needs_room = [&] {
    return oldest_wanted_ > status_.sealed && last_ != Key{} &&
           damaged_.size() > (last_but_one_ == Key{} ? 1U : 0U);
  };
  const auto limits = [&] { return std::tuple(last_but_one_, oldest_wanted_, needs_room()); };
  if (node_ != 0 || tidied_ == limits()) return;
  recount();
  tidied_ = limits();
  try {
    std::set<Key> unwanted = std::exchange(doubles_, {});
    if (needs_room()) unwanted.insert(damaged_.begin(), damaged_.end());
    for (const Key& kept : {last_, last_but_one_}) unwanted.erase(kept);
    tell_of(scribe_.remove_before(last_but_one_, tenancy_.key_of(oldest_wanted_), unwanted));
  } catch (const DiskError& error) {
    tell_of({{tenancy_.folder().path(), error}});
  } catch (const Refusal&) {
    guarded("", [] { throw; });
  }
}

void Drain::tidy_again() {
  tidied_ = {};
  tidy(host_.orders().target);
}

void Drain::tell_of(const Scribe::Leftovers& leftovers) {
  std::erase_if(busy_since_, [&](const auto& each) { return !leftovers.contains(each.first); });
  for (const auto& [path, error] : leftovers) {
    // Another node may have a file open there, until it has written its next part.
    if ((error.number == ENOTEMPTY || error.number == EBUSY) &&
        busy_since_.emplace(path, status_.sealed).first->second == status_.sealed)
      continue;
    if (told_of_leftovers_.insert(error.number).second)
      host_.say(fmt::format("an old checkpoint stays on disk: {}", error.what()));
  }
}

bool Drain::flush(std::uint64_t sequence) {
  const auto is_written = [&] { return status_.sealed >= sequence || awaited_.contains(sequence); };
  if (attach() && !is_written()) write(host_.orders(), sequence, node_);
  return is_written();
}

bool Drain::is_on_disk(std::uint64_t sequence) {
  if (awaited_.contains(sequence))
    scribe_.refresh(tenancy_.folder().path_of(tenancy_.key_of(sequence)));
  look();
  if (const auto found = awaited_.find(sequence);
      found != awaited_.end() && told_.insert(ENOENT).second) {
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
    guarded(
        kCannotFollow, [&] { is_overtaken = scribe_.is_overtaken(sequence, next->first); },
        sequence);
  if (!is_overtaken) return false;
  awaited_.erase(sequence);
  tidy(next->first);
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
        if (has_surplus) tidy_again();
        const std::pair now(has_surplus, scribe_.fingerprint(sequence, snapshot));
        unchanged = std::exchange(before, now) == now ? unchanged + waited : Duration();
        goes_on =
            unchanged < quiet || (unchanged < longest_sync && scribe_.has_open_draft(sequence));
      };
      guarded(kCannotFollow, follow, sequence);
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
    guarded(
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
    if (node_ == 0 || is_refused_ || waited >= kQuiet + orders.wait_for_claim) return;
    tenancy_.folder().storage().sleep(look_period());
  }
  look();
  // One at a time, since the disk may have room for only one.
  for (const std::uint64_t sequence : wanted) {
    // The parts of an abandoned target may take that room.
    tidy(status_.sealed + 1 == sequence ? sequence : wanted.front());
    finish(orders, sequence);
  }
  tidy(wanted.front());
  // The node with node 0's second copies stands in for this too. Until the end, node 0 may remove
  // a checkpoint that only others have seen whole, and a mark would make that look like a loss.
  const auto last = orders.held.find(status_.sealed);
  if (node_ != 0 && !is_refused_ && last != orders.held.end() && last->second->parts.contains(0))
    mark_whole(tenancy_.key_of(last->first), last->second->step);
}

void Drain::release(bool is_finished) {
  if (!(is_finished ? tenancy_.can_mark_finished() : tenancy_.is_held())) return;
  const bool is_released = guarded(
      is_finished ? "the run has finished, but its folder does not say so, and would be resumed"
                  : "cannot release the folder of checkpoints",
      [&] {
        told_.clear();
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
