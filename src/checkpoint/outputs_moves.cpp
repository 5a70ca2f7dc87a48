// How Outputs renames and removes.

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/outputs.hpp"

namespace landfall {

namespace fs = std::filesystem;
using Path = Outputs::Path;

std::string Outputs::find_obstacle(const Path& from, const Path& to) {
  const std::scoped_lock lock(mutex_);
  if (!has_begun_) return "it must come after the restore, which undoes an earlier attempt's";
  if (is_within(folder_, from) || is_within(journal().place().folder, from))
    return from.native() + " holds the working folder";
  if (!to.empty()) {
    if (!fs::exists(from)) return "cannot find " + from.native();
    if (!fs::is_directory(to.parent_path())) return "cannot find " + to.parent_path().native();
    if (is_within(to, from)) return fmt::format("{} is within {}", to.native(), from.native());
    if (fs::is_directory(to) || (fs::is_directory(from) && fs::exists(to)))
      return to.native() + " is in the way";
    const struct statx source = look_up(from), target = look_up(to.parent_path());
    if (source.stx_mnt_id != target.stx_mnt_id ||
        look_at(from.parent_path()).st_dev != look_at(to.parent_path()).st_dev)
      return to.native() + " is on another file system. Copy it, and call remove_output";
  }
  for (const Path& top : {from, to}) {
    if (std::ranges::any_of(top, is_notes_name)) return top.native() + " is Landfall's own";
    if (!fs::exists(top)) continue;
    if (is_mount_point(top)) return top.native() + " is a mount point";
    if (!fs::is_directory(top) && !fs::is_regular_file(top))
      return top.native() + " is neither a file nor a folder";
    for (const OpenFile& open : list_open_files()) {
      if (const Path path = path_of(open.descriptor); open.is_output && is_within(path, top))
        return path.native() + " is open for writing. Close it first";
    }
    // Each rank undoes its own moves, and waits for no other.
    for (const Path& path : files_at(top)) {
      const OutputOwner other = last_writer(path).note.owner;
      if (other.lineage == kin_.self.lineage && other.rank != kin_.self.rank)
        return fmt::format("{} belongs to rank {}", path.native(), other.rank);
    }
  }
  return {};
}

std::map<Path, Outputs::File> Outputs::take_files(const Path& top, bool goes_on) {
  for (const auto& [alias, known] : std::map(aliases_)) {
    if (is_within(alias, top)) follow_alias(alias);
  }
  // What goes on under another name is registered first, so that an undo can cut it back.
  if (goes_on && fs::is_regular_file(top)) files_.try_emplace(top);
  std::map<Path, File> taken;
  // Paths are ordered by their parts.
  for (auto each = files_.lower_bound(top); each != files_.end() && is_within(each->first, top);) {
    auto& [path, file] = *each;
    if (!file.is_taken && goes_on && fs::exists(path)) settle(path, file, Way::unwritten);
    if (can_return_ && file.is_taken) {
      require_owner(path, kin_);
      if (is_displaced(path, file) && (file.is_in_use || (goes_on && path == top)))
        refuse_moved(path);
      // The next checkpoint will not find it by this name.
      if (goes_on && fs::exists(path)) sync_closed(path);
    }
    changed_.erase(path);
    taken.insert(files_.extract(each++));
  }
  return taken;
}

void Outputs::move(const Path& from, const Path& to) {
  const std::scoped_lock lock(mutex_);
  journal().require_current();
  // If the program has shifted it away by itself, a restart would do that again.
  follow_alias(to);
  if (const auto found = files_.find(to); can_return_ && found != files_.end()) {
    const File& file = found->second;
    if (file.is_taken && is_displaced(to, file)) refuse_moved(to);
    if (!file.is_taken && decide_fate(examine(to, file, last_writer(to))).fate == FileFate::damaged)
      refuse(to, FileFate::damaged, file.mark.length);
  }
  std::map<Path, File> taken = take_files(from, !to.empty());
  std::map<Path, File> replaced = to.empty() ? std::map<Path, File>() : take_files(to, false);
  const auto remove_note = [&](const Path& path, const Path& near) {
    if (can_return_) journal().remove(note_of(path), near);
  };
  if (to.empty()) {
    if (!fs::is_directory(from)) remove_note(from, from);
    journal().remove(from, from);
  } else {
    for (const auto& [path, file] : taken) remove_note(path, from);
    remove_note(to, to);
    if (can_return_) journal().remove(to, to);
    journal().move(from, to);
    // A file of the program's never ends the list, where an undo could not tell that it is missing.
    if (can_return_) journal().move(note_of(to), {});
  }
  for (const auto& [path, old] : taken) {
    const Path next = path == from ? to : to / path.lexically_relative(from);
    if (to.empty() || !fs::exists(next)) continue;
    if (can_return_ && next != to) journal().move(note_of(next), {});
    File& file = files_[next];
    file.can_cut = old.can_cut;
    settle(next, file, Way::renamed);
    file.mark = file.can_cut ? mark_of(next, length_of(next)) : OutputMark();
    file.synced = look_at(next);
  }
  // A path is registered once, for all files that come to stand there.
  if (replaced[to].is_by_path && files_.contains(to)) files_[to].is_by_path = true;
  if (taken[from].is_by_path) add(from, std::nullopt);
}

}  // namespace landfall
