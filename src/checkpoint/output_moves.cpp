#include "checkpoint/output_moves.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/log.hpp"
#include "bootstrap/fields.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

bool is_in_notes(const fs::path& path) { return is_notes_name(path.parent_path().filename()); }

/// Clears a name that was free at the checkpoint. Only what `owner` will write again is deleted.
void vacate(const fs::path& path, const OutputOwner& owner) {
  const auto is_repeated = [&](const fs::path& file) {
    const OutputNote note = read_note(file);
    return length_of(file) == 0 ||
           (note.stays.size() == 1 && note.stays[0].start == 0 &&
            note.last.owner.lineage == owner.lineage && note.last.owner.rank == owner.rank);
  };
  if (!fs::exists(path)) return;
  if (!is_in_notes(path) && !std::ranges::all_of(files_at(path), is_repeated))
    return move_file(path, name_aside(path, length_of(path)));
  fs::remove_all(path);
  sync_path(path.parent_path());
}

}  // namespace

bool OutputMoves::is_on_disk() const {
  // A job without output may run in a folder that it cannot read.
  return ::access(list().c_str(), F_OK) == 0 ||
         (errno != ENOENT && errno != EACCES && errno != ENOTDIR);
}

void OutputMoves::take_over(const Takeover& takeover) {
  if (owner_) return require_owner(list(), *owner_);
  make_own_folder(make_notes(folder_ / name_) / ".moves");
  sync_path(notes_beside(folder_ / name_));
  sync_path(folder_);
  take_over_output(list(), takeover);
  owner_ = takeover.owner;
}

void OutputMoves::undo(const Takeover& takeover, std::optional<std::uint64_t> saved) {
  const OutputOwner& owner = takeover.owner;
  const std::uint64_t wanted = saved.value_or(0);
  const auto refuse = [&](const std::string& why) {
    throw Error(Code::mismatch, "cannot undo the renames since its checkpoint: " + why);
  };
  if (!is_on_disk()) refuse(list().native() + " is missing. Put it back");
  if (!read_record(list()))
    refuse("another user may have written " + list().native() + ". If not, run `chmod go-w` on it");
  take_over(takeover);
  const Fields fields = unpack(read_record(list()).value_or(""));
  const bool is_kin = number_at(fields, 0) == owner.lineage;
  first_ = number_at(fields, 3);
  for (std::size_t at = 4; at + 1 < fields.size(); at += 2)
    moves_.push_back({fields[at], fields[at + 1]});
  // That run has had a checkpoint on disk, so its user has emptied the folder to begin again.
  if (!is_kin && !saved && first_ > 0) {
    release(count());
    first_ = 0;
  }
  if (wanted < first_ || wanted > count() || (!is_kin && wanted > 0))
    refuse(list().native() + " no longer has them");
  if (number_at(fields, 1) != owner.home && fields[2] == folder_ && wanted < count())
    refuse("a run with another folder or name has made them. Go on in a copy of its files");
  // A fault may have come between the last move and its listing, or its undoing. All others were
  // made. A run that left no checkpoint needs none of its files, and its user may have taken them.
  for (; count() > wanted; moves_.pop_back(), write()) {
    const Path from = folder_ / moves_.back().from;
    const Path to = moves_.back().to.empty() ? Path() : folder_ / moves_.back().to;
    if (to.empty() || fs::exists(to)) vacate(from, owner);
    if (fs::exists(to)) {
      if (!is_in_notes(from)) log_line("{} is back from {}", from.native(), to.native());
      fs::create_directories(from.parent_path());
      move_file(to, from);
    }
    const Path next = count() > wanted + 1 ? moves_.end()[-2].to : Path();
    if (!next.empty() && (is_kin || saved) && !fs::exists(folder_ / next))
      refuse((folder_ / next).native() + " is missing. Put it back");
  }
  write();
}

void OutputMoves::move(const Path& from, const Path& to) {
  const auto shorten = [&](const Path& path) {
    return is_within(path, folder_) ? path.lexically_relative(folder_) : path;
  };
  moves_.push_back({shorten(from), shorten(to)});
  write();
  if (!to.empty()) move_file(from, to);
}

void OutputMoves::remove(const Path& path, const Path& near) {
  if (!fs::exists(path)) return move(path, {});
  const Path kept = make_notes(near) / fmt::format(".removed-{}-{}", name_, count());
  fs::remove_all(kept);  // A fault may have ended an earlier run's release().
  sync_path(near.parent_path());
  move(path, kept);
}

void OutputMoves::release(std::uint64_t count) {
  std::vector<Path> removed;
  if (count <= first_) return;
  for (; first_ < count; ++first_, moves_.pop_front()) {
    Path kept = folder_ / moves_.front().to;
    if (!is_in_notes(kept)) continue;
    for (const auto& [from, to] : moves_) {
      if (!to.empty() && is_within(kept, folder_ / from))
        kept = folder_ / to / kept.lexically_relative(folder_ / from);
    }
    removed.push_back(kept);
  }
  write();
  for (std::error_code stays; const Path& path : removed) fs::remove_all(path, stays);
}

void OutputMoves::write() const {
  const OutputOwner owner = owner_.value_or(OutputOwner());
  require_owner(list(), owner);
  Fields fields = fields_of(owner.lineage, owner.home, folder_.native(), first_);
  for (const auto& [from, to] : moves_) fields.insert(fields.end(), {from, to});
  const Path draft = list().native() + ".new";
  write_synced(open_record(draft, O_WRONLY | O_CREAT), pack(fields), draft);
  move_file(draft, list());
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(path, folder).in2 == folder.end();
}

std::vector<fs::path> files_at(const fs::path& path) {
  if (!fs::is_directory(path)) return {path};
  std::vector<fs::path> files;
  for (fs::recursive_directory_iterator each(path), end; each != end; ++each) {
    if (is_notes_name(each->path().filename())) each.disable_recursion_pending();
    if (!each->is_directory()) files.push_back(*each);
  }
  return files;
}

}  // namespace landfall
