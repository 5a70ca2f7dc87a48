#include "checkpoint/disk/retention.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace landfall::disk {

void Retention::count_newest() {
  if (last_ != Key{} || restored_) return;
  // A writer that replaces a killed one finds checkpoints under its own claim.
  const Key limit = tenancy_.is_held() ? tenancy_.key_of(UINT64_MAX) : tenancy_.first_key();
  if (const auto newest = find_sound(limit)) note_restored(newest->first, newest->second.step);
}

std::optional<std::pair<Key, Record>> Retention::find_sound(const Key& limit) {
  auto newest = tenancy_.folder().newest(
      limit, [&](const Key& key, const DiskError&) { damaged_.insert(key); });
  if (!newest || !scribe_.is_passed_over(newest->first)) return newest;
  damaged_.insert(newest->first);
  return find_sound(newest->first);
}

void Retention::note_damaged(const Key& key) {
  damaged_.insert(key);
  reporter_.guarded("a damaged checkpoint is not marked", [&] { scribe_.mark_passed_over(key); });
}

void Retention::note_restored(const Key& key, std::uint64_t step) {
  last_ = last_but_one_ = {};
  doubles_.clear();
  status_.step_on_disk.reset();
  host_.show(status_);  // The step that it showed may be a damaged one's.
  restored_ = {key, step};
  count_restored();
  host_.show(status_);
}

void Retention::give_up_after(const Key& key) {
  if (!tenancy_.is_held()) return;
  reporter_.guarded("an incomplete checkpoint stays on disk",
                    [&] { scribe_.discard_after(key, damaged_); });
}

void Retention::sync_again(const Key& key) const {
  const Folder& folder = tenancy_.folder();
  folder.storage().sync_files(folder.path_of(key));
  folder.storage().sync_folder(folder.path_of(key));
}

void Retention::count_restored() {
  if (!restored_) return;
  const std::pair restored = *restored_;
  const Folder& folder = tenancy_.folder();
  reporter_.guarded(fmt::format("the checkpoint of step {} may not be on disk", restored.second),
                    [&] {
                      sync_again(restored.first);
                      folder.storage().sync_folder(folder.path());
                      count(restored.first, restored.second);
                      auto older = find_sound(restored.first);
                      for (; older && repeats_last(older->first, older->second.step);
                           older = find_sound(older->first))
                        note_double(older->first);
                      if (older) {
                        sync_again(older->first);
                        last_but_one_ = std::max(last_but_one_, older->first);
                      }
                      restored_.reset();
                      // A lost node may have left half a part beside the one that its stand-in
                      // wrote.
                      for (const Key& key : {last_, last_but_one_}) {
                        if (tenancy_.is_held() && key < tenancy_.key_of(0))
                          scribe_.remove_drafts(key);
                      }
                    });
}

void Retention::mark_whole(const Key& key, std::uint64_t step) try {
  scribe_.mark_whole(key);
} catch (const DiskError& error) {
  if (std::exchange(has_told_of_marks_, true)) return;
  host_.say(
      fmt::format("the checkpoint of step {} is whole, but not marked so: {}", step, error.what()));
}

void Retention::count(const Key& key, std::uint64_t step) {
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

bool Retention::repeats_last(const Key& key, std::uint64_t step) const {
  return node_ == 0 && status_.step_on_disk == step && tenancy_.folder().are_alike(key, last_);
}

void Retention::note_double(const Key& key) {
  doubles_.insert(key);
  tidied_ = {};
}

void Retention::recount() {
  const Folder& folder = tenancy_.folder();
  const std::string failure = "an earlier checkpoint may not be on disk";
  std::vector<Key> keys;
  if (!reporter_.guarded(failure, [&] { keys = folder.checkpoints(); })) return;
  if (restored_ && reporter_.guarded(failure, [&] { tenancy_.check(); })) count_restored();
  for (const Key& key : keys) {
    if (key != tenancy_.key_of(key.sequence) || key.sequence >= oldest_wanted_ ||
        key <= last_but_one_ || key == last_ || doubles_.contains(key))
      continue;
    // After a failed sync, another proves something only if the folder has changed since.
    for (const Path& each : {folder.path_of(key), folder.path()}) scribe_.refresh(each);
    if (!reporter_.guarded(failure, [&] { seal_(key.sequence); })) damaged_.insert(key);
  }
}

void Retention::tidy(std::uint64_t sequence) {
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
    reporter_.guarded("", [] { throw; });
  }
}

void Retention::tidy_again() {
  tidied_ = {};
  tidy(host_.orders().target);
}

void Retention::tell_of(const Scribe::Leftovers& leftovers) {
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

void Retention::remove_for_claim() {
  if (host_.orders().confirmed != 0) count_newest();  // No restore will name one any more.
  // What a killed job has left may be all that fills the disk.
  tell_of(scribe_.remove_before(last_but_one_, tenancy_.first_key(),
                                last_ == Key{} ? std::set<Key>() : damaged_));
}

void Retention::remove_for_lost_nodes(std::uint64_t sequence, int part) {
  if (part != node_) scribe_.remove_drafts(tenancy_.key_of(sequence), part);
  if (node_ == 0) return;
  if (const auto newest = find_sound(tenancy_.key_of(sequence)))
    note_restored(newest->first, newest->second.step);
  tell_of(scribe_.remove_before(last_but_one_, tenancy_.key_of(oldest_wanted_), {}));
}

}  // namespace landfall::disk
