#include "checkpoint/disk/drain.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace landfall::disk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookPeriod = 25ms;
/// A node whose file has not grown for so long is taken for lost. If it is not, its part is only
/// written twice.
constexpr Duration kQuiet = 1s;
/// How long a node with a full disk waits for node 0 to remove an old checkpoint.
constexpr Duration kLongestRemoval = 10s;

bool may_pass(const DiskError& error) { return error.is_lack_of_room() || error.number == EIO; }

}  // namespace

bool Drain::guarded(const std::string& failure, const std::function<void()>& work) {
  if (is_refused_) return false;
  try {
    work();
    return true;
  } catch (const DiskError& error) {
    // Node 0 removes a checkpoint that a newer one has overtaken, whoever is still writing it.
    if (error.number == ENOENT || error.number == ESTALE) return false;
    if (told_.insert(error.number).second) host_.say(failure + ": " + error.what());
  } catch (const Refusal& refusal) {
    is_refused_ = true;
    status_.done = UINT64_MAX;
    host_.show(status_);
    if (node_ == 0) host_.say(fmt::format("no more checkpoints go to disk: {}", refusal.what()));
  }
  return false;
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
  try {
    tenancy_.take(opening_->first, opening_->second);
  } catch (const DiskError& error) {
    if (!may_pass(error) || !tenancy_.displace() || !error.is_lack_of_room()) throw;
    // What a killed job has left may be all that fills the disk.
    scribe_.remove_before(last_but_one_, tenancy_.first_key(),
                          last_ == Key{} ? std::set<Key>() : damaged_);
    tenancy_.take(opening_->first, opening_->second);
  }
  if (last_ != Key{}) return;
  // A writer that replaces a killed one finds checkpoints under its own claim.
  if (const auto newest = tenancy_.folder().newest(tenancy_.key_of(UINT64_MAX)))
    note_restored(newest->first, newest->second.step);
}

void Drain::note_restored(const Key& key, std::uint64_t step) {
  const Folder& folder = tenancy_.folder();
  last_ = last_but_one_ = {};
  status_.step_on_disk.reset();
  guarded(fmt::format("the checkpoint of step {} may not be on disk", step), [&] {
    // Its writer may have been killed between the record and these.
    folder.storage().sync_folder(folder.path_of(key));
    folder.storage().sync_folder(folder.path());
    last_ = key;
    status_.step_on_disk = step;
    for (const Key& each : folder.checkpoints()) {
      if (last_but_one_ < each && each < key && folder.is_sealed(each)) {
        folder.storage().sync_folder(folder.path_of(each));
        last_but_one_ = each;
      }
    }
  });
  host_.show(status_);
}

bool Drain::attach() {
  if (!tenancy_.is_held()) {
    guarded("checkpoints cannot go to disk for now",
            [&] { node_ == 0 ? take() : static_cast<void>(tenancy_.find()); });
  }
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
    awaited_.erase(awaited_.begin(), awaited_.lower_bound(orders.target));
    tidy(std::max(orders.target, status_.sealed));
    if (orders.target > status_.done) {
      write(orders, orders.target, node_);
    } else if (orders.confirmed > status_.done && awaited_.empty()) {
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
    guarded(fmt::format("the checkpoint of step {} does not reach the disk", snapshot.step), [&] {
      with_room(sequence, [&] {
        is_dropped =
            !scribe_.write_part(snapshot, part, [&] { return host_.orders().wants(sequence); });
      });
      if (!is_dropped) awaited_[sequence] = snapshot.step;
    });
    if (is_dropped) return;
    look();
  }
  status_.done = std::max(status_.done, sequence);
  host_.show(status_);
}

void Drain::with_room(std::uint64_t sequence, const std::function<void()>& work) {
  try {
    return work();
  } catch (const DiskError& error) {
    if (!error.is_lack_of_room()) throw;
  }
  if (node_ == 0) {
    look();
    tidied_ = {};
    tidy(std::max(host_.orders().target, status_.sealed));
  } else {
    for (Duration waited{}; waited < kLongestRemoval && host_.orders().wants(sequence) &&
                            scribe_.has_surplus(sequence);
         waited += kLookPeriod)
      tenancy_.folder().storage().sleep(kLookPeriod);
  }
  work();
}

void Drain::look() {
  for (const auto& each : std::map(awaited_)) {
    const auto [sequence, step] = each;
    bool is_sealed = false;
    // A sync that has failed proves nothing by succeeding later.
    if (!guarded(fmt::format("the checkpoint of step {} does not reach the disk", step),
                 [&] { is_sealed = scribe_.seal(each.first); })) {
      awaited_.erase(sequence);
    }
    if (!is_sealed) continue;
    awaited_.erase(awaited_.begin(), awaited_.upper_bound(sequence));
    if (sequence <= status_.sealed) continue;
    status_.sealed = sequence;
    if (last_ < tenancy_.key_of(sequence))
      last_but_one_ = std::exchange(last_, tenancy_.key_of(sequence));
    status_.step_on_disk = step;
    host_.show(status_);
    if (!std::exchange(told_, {}).empty())
      host_.say(fmt::format("the disk works again, and has the checkpoint of step {}", step));
  }
}

void Drain::tidy(std::uint64_t sequence) {
  const bool needs_room = sequence > status_.sealed && last_ != Key{} &&
                          damaged_.size() > (last_but_one_ == Key{} ? 1U : 0U);
  const std::tuple limits(last_but_one_, sequence, needs_room);
  if (node_ != 0 || std::exchange(tidied_, limits) == limits) return;
  try {
    scribe_.remove_before(last_but_one_, tenancy_.key_of(sequence),
                          needs_room ? damaged_ : std::set<Key>());
  } catch (const DiskError& error) {
    // Another node may still have a file open there. The next try gets it.
    if (error.number == ENOTEMPTY || error.number == EBUSY) return;
    if (!std::exchange(has_told_of_leftovers_, true))
      host_.say(fmt::format("an old checkpoint stays on disk: {}", error.what()));
  } catch (const Refusal&) {
    guarded("", [] { throw; });
  }
}

bool Drain::flush(std::uint64_t sequence) {
  const auto is_written = [&] { return status_.sealed >= sequence || awaited_.contains(sequence); };
  if (attach() && !is_written()) write(host_.orders(), sequence, node_);
  return is_written();
}

bool Drain::is_on_disk(std::uint64_t sequence) {
  look();
  return status_.sealed >= sequence;
}

void Drain::await_others(std::uint64_t sequence) {
  for (std::optional<std::uint64_t> before; !is_on_disk(sequence) && !awaited_.empty();) {
    std::uint64_t now = 0;
    guarded("cannot follow the other nodes", [&] {
      for (const auto& [each, step] : awaited_) now += scribe_.fingerprint(each);
    });
    if (std::exchange(before, now) == now) return;
    for (Duration waited{}; waited < kQuiet && !is_on_disk(sequence); waited += kLookPeriod)
      tenancy_.folder().storage().sleep(kLookPeriod);
  }
}

void Drain::close() {
  const Orders orders = host_.orders();
  // Another node may have seen one confirmed that this node only holds. The newest comes first.
  std::vector<std::uint64_t> wanted;
  for (const auto& [sequence, snapshot] : orders.held) {
    if (orders.wants(sequence)) wanted.insert(wanted.begin(), sequence);
  }
  if (wanted.empty()) return;
  for (Duration waited{}; !attach(); waited += kLookPeriod) {
    if (node_ == 0 || is_refused_ || waited >= kQuiet) return;
    tenancy_.folder().storage().sleep(kLookPeriod);
  }
  look();
  tidy(wanted.back());  // The parts of an abandoned target may take the room that is needed.
  for (const std::uint64_t sequence : wanted) flush(sequence);
  await_others(wanted.front());
  for (const std::uint64_t sequence : wanted) {
    for (const auto& part : orders.held.at(sequence)->parts) {
      bool is_there = true;
      if (!awaited_.contains(sequence)) break;
      guarded("cannot follow the other nodes",
              [&] { is_there = scribe_.has_part(sequence, part.first); });
      if (!is_there) write(orders, sequence, part.first);
    }
  }
  // The next job must not claim the folder while another node still stands in for a lost one.
  if (node_ == 0) await_others(wanted.front());
  tidy(std::max(wanted.back(), status_.sealed));
}

void Drain::release(bool is_finished) {
  if (!tenancy_.is_held()) return;
  const bool is_released = guarded(
      is_finished ? "the run has finished, but its folder does not say so, and would be resumed"
                  : "cannot release the folder of checkpoints",
      [&] {
        told_.clear();
        tenancy_.release(is_finished);
      });
  if (!is_released || is_finished || host_.orders().held.empty()) return;
  const std::string where = tenancy_.folder().root();
  host_.say(status_.step_on_disk ? fmt::format("the checkpoint of step {} is on disk in {}",
                                               *status_.step_on_disk, where)
                                 : fmt::format("no checkpoint is on disk in {}", where));
}

}  // namespace landfall::disk
