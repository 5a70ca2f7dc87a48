#include "checkpoint/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

using Path = Outputs::Path;

/// Zeroes if it is missing.
struct stat look_at(const Path& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0 && errno != ENOENT) checked(-1, "look at " + path.native());
  return file;
}

auto version_of(const struct stat& file) {
  return std::tuple(id_of(file), file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

/// It may list others too.
std::vector<OpenFile> list_files_of(const std::vector<OutputWriter>& writers) {
  std::vector<int> descriptors;
  for (const OutputWriter& writer : writers) {
    if (writer.descriptor < 0) return list_open_files();
    descriptors.push_back(writer.descriptor);
  }
  return list_open_files(descriptors);
}

void sync_closed(const Path& path) {
  sync_path(path);
  // Fortran's CLOSE and the destructor of a stream hide that they have failed.
  struct statvfs disk {};
  if (::statvfs(path.c_str(), &disk) == 0 && disk.f_blocks != 0 && disk.f_bavail == 0) {
    throw Error(Code::startup,
                fmt::format("finds the disk of {} full, which may have cut that file short as it "
                            "was closed: {}",
                            path.native(), std::generic_category().message(ENOSPC)));
  }
}

/// Closing another descriptor of the file would end the program's locks.
bool is_locked(int descriptor) {
  flock all{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 0, .l_pid = 0};
  return ::fcntl(descriptor, F_OFD_GETLK, &all) == 0 && all.l_type != F_UNLCK;
}

std::string advise(detail::Language language, const std::string& path) {
  const auto both = [](std::string_view registers, std::string_view waives) {
    return fmt::format(
        "After opening it, add {} or, if a restart may lose or repeat its "
        "contents, {}",
        registers, waives);
  };
  if (language == detail::Language::fortran) {
    return "If the program only reads it, open it with action=\"read\". " +
           both("`call lf_register_output(job, unit)`",
                fmt::format("`call lf_waive_output(job, \"{}\")`", path));
  }
  if (language == detail::Language::c) {
    return both("`lf_register_output(job, stream);`",
                fmt::format("`lf_waive_output(job, \"{}\");`", path));
  }
  return both("`job.register_output(stream);`", fmt::format("`job.waive_output(\"{}\");`", path));
}

}  // namespace

Path Outputs::path_of_folder() {
  std::error_code removed;
  return std::filesystem::current_path(removed);
}

void Outputs::attach(const OutputOwner& owner, bool can_return) {
  const std::scoped_lock lock(mutex_);
  owner_ = owner;
  can_return_ = can_return;
}

void Outputs::add(const Path& path, std::optional<OutputWriter> writer) {
  const std::scoped_lock lock(mutex_);
  struct stat found = look_at(path);
  if (writer && writer->descriptor >= 0) ::fstat(writer->descriptor, &found);
  if (writer) {
    writer->file = id_of(found);
    writer->path = path;
    std::erase_if(writers_, [&](const OutputWriter& old) {
      return old.descriptor == writer->descriptor && (old.descriptor >= 0 || old.path == path);
    });
    writers_.push_back(*writer);
  }
  if (found.st_mode != 0 && !is_output_file(found, true)) return;
  File& file = files_[path];
  file.can_cut = !writer || writer->can_cut;
  if (!has_begun_) return;
  if (!file.is_settled) return settle(path, file, Moment::registration);
  if (can_return_) require_owner(path, owner_);
  if (std::exchange(file.is_recalled, false) && identity_of(path) == file.note.stays.back().file) {
    flush_if([&](const OutputWriter& each) { return each.can_cut && each.file == id_of(found); });
    if (length_of(path) < file.mark.length) refuse_damaged(path, file.mark.length);
    if (file.can_cut) reposition(path, id_of(found), length_of(path), true);
  }
  follow(path, file);
}

void Outputs::waive(const Path& path) {
  const std::scoped_lock lock(mutex_);
  waived_.insert(path);
}

void Outputs::clear() {
  const std::scoped_lock lock(mutex_);
  writers_.clear();
  presences_.clear();
}

std::optional<OutputMark> Outputs::take_saved(const Path& path) {
  auto found = std::ranges::find(saved_, path.native(), &Saved::absolute);
  if (found == saved_.end())
    found = std::ranges::find(saved_, path.lexically_relative(folder_).native(), &Saved::relative);
  if (found == saved_.end()) return std::nullopt;
  const Saved saved = *found;
  saved_.erase(found);
  // This attempt has itself renamed it since the restore, so the path is free for the next file.
  if (saved.restored != identity_of(path) && !find_file(saved.restored, path, folder_).empty()) {
    files_[path].is_next = true;
    return std::nullopt;
  }
  return saved.mark;
}

void Outputs::settle(const Path& path, File& file, Moment moment) {
  // A job that a later run has replaced learns so from its old files, and must not cut a new one.
  const auto in_use =
      std::ranges::find_if(files_, [](const auto& each) { return each.second.is_active; });
  if (can_return_ && in_use != files_.end()) require_owner(in_use->first, owner_);
  Takeover takeover{owner_, joined_, folder_, take_saved(path),
                    file.can_cut ? Surplus::cut : Surplus::kept};
  const FileIdentity here = identity_of(path);
  const bool is_renamed =
      here.inode != 0 && std::ranges::any_of(files_, [&](const auto& each) {
        return each.second.is_settled && each.second.note.stays.back().file == here;
      });
  if (is_renamed || file.is_next || moment == Moment::checkpoint) {
    takeover.surplus = Surplus::unknown;
    takeover.saved.reset();
  }
  takeover.must_be_unwritten = moment == Moment::registration && takeover.surplus == Surplus::cut;
  const struct stat before = look_at(path);
  // A header that every attempt writes before its restore must be cut off, and not stay buffered.
  flush_if([&](const OutputWriter& each) { return each.can_cut && each.file == id_of(before); });
  if (!can_return_) {
    file.note.stays = {{owner_.lineage, owner_.home, here, length_of(path)}};
  } else if (takeover.must_be_unwritten && look_at(path).st_size > before.st_size) {
    refuse_written(path);
  } else {
    const auto kept = take_over_output(path, takeover, file.note);
    if (presences_.size() >= 32) presences_.clear();  // Each takes a descriptor.
    presences_[path.parent_path()] = show_presence(path, owner_);
    if (kept) {
      reposition(path, id_of(before), file.can_cut ? kept : std::nullopt,
                 takeover.saved.has_value());
    }
  }
  file.is_settled = true;
  file.first = {length_of(path), file.note.stays.size() - 1};
  file.mark = takeover.saved.value_or(OutputMark{0, file.first.stay});
}

void Outputs::follow(const Path& path, File& file) {
  const Stay last = file.note.stays.back();
  const Stay next{owner_.lineage, owner_.home, identity_of(path), length_of(path)};
  const bool is_needed = file.mark.stay + 1 == file.note.stays.size() && file.mark.length > 0;
  const bool has_shrunk = is_needed && file.can_cut && next.start < file.mark.length;
  if (next.file == last.file && !has_shrunk) return;
  file.note.stays.push_back(next);
  if (!can_return_) return;
  require_owner(path, owner_);
  // The note may have gone with its folder.
  if (std::filesystem::exists(path.parent_path())) write_note(path, file.note);
  // To refuse would keep the run at that very checkpoint.
  if (is_needed && file.was_open && !has_warned_ &&
      (next.file == last.file || find_file(last.file, path, folder_).empty())) {
    has_warned_ = true;
    log_line(
        "what {} held at the last checkpoint is gone, so no restart could go on from there. Rename "
        "a finished file, and remove or compress it only when a later checkpoint is on disk",
        path.native());
  }
}

void Outputs::reposition(const Path& path, FileId before, std::optional<std::uint64_t> end,
                         bool is_exact) {
  const FileId after = id_of(look_at(path));
  std::vector<std::pair<OutputWriter, std::uint64_t>> seeks;
  for (const OpenFile& open : list_open_files()) {
    if (open.id != before) continue;
    const std::string action = "go on in " + path.native();
    const int flags = ::fcntl(open.descriptor, F_GETFL);
    const std::uint64_t now = ::lseek(open.descriptor, 0, SEEK_CUR);
    const bool goes_to_end = is_exact || (flags & O_APPEND) != 0 || now > end;
    const std::uint64_t next = goes_to_end ? end.value_or(now) : now;
    if (after != before) {
      const Fd fresh(checked(::open(path.c_str(), flags | O_CLOEXEC, 0), action));
      const int closes = ::fcntl(open.descriptor, F_GETFD) != 0 ? O_CLOEXEC : 0;
      checked(::dup3(fresh.get(), open.descriptor, closes), action);
    }
    checked(::lseek(open.descriptor, static_cast<off_t>(next), SEEK_SET), action);
    for (const OutputWriter& writer : writers_) {
      if (writer.seek && writer.writes_to(open)) seeks.emplace_back(writer, next);
    }
  }
  for (OutputWriter& writer : writers_) {
    if (writer.file == before) writer.file = after;
  }
  for (const auto& [writer, next] : seeks) writer.seek(next);
}

void Outputs::flush_if(const std::function<bool(const OutputWriter&)>& is_wanted) {
  const std::vector<OpenFile> open = list_files_of(writers_);
  const auto find_open = [&](const OutputWriter& writer) {
    return std::ranges::find_if(open, [&](const OpenFile& each) { return writer.writes_to(each); });
  };
  std::erase_if(writers_, [&](const OutputWriter& each) { return find_open(each) == open.end(); });
  for (const OutputWriter& writer : std::vector(writers_)) {
    const auto found = find_open(writer);  // An earlier hook may have destroyed a stream.
    if (!writer.flush || !is_wanted(writer) || found == open.end()) continue;
    try {
      const UninterruptedWrites guard;
      errno = 0;
      writer.flush();
    } catch (const std::exception& error) {
      throw Error(Code::startup,
                  fmt::format("cannot flush {}: {}", path_of(found->descriptor), error.what()));
    }
  }
}

void Outputs::flush() {
  const std::scoped_lock lock(mutex_);
  flush_if([](const OutputWriter&) { return true; });
}

void Outputs::finish() {
  const std::scoped_lock lock(mutex_);
  flush_if(&OutputWriter::can_cut);
  for (auto& [path, file] : files_) {
    if (!file.is_active || owner_.home == 0) continue;
    require_owner(path, owner_);
    file.note.last.has_left = 1;
    write_note(path, file.note);
  }
  if (can_return_ && !files_.empty()) measure();
  presences_.clear();
}

Fields Outputs::measure() {
  const std::scoped_lock lock(mutex_);
  has_begun_ = true;
  if (files_.empty() && saved_.empty() && owner_.home == 0) return {};
  const std::vector<OpenFile> open = list_files_of(writers_);
  Fields fields{std::to_string(owner_.lineage)};
  const auto save = [&](const Saved& each) {
    fields.insert(fields.end(), {each.absolute, each.relative});
    for (const std::uint64_t number : {each.mark.length, each.mark.stay, each.mark.tail})
      fields.push_back(std::to_string(number));
    fields.insert(fields.end(), {each.is_active ? "1" : "0", each.can_cut ? "1" : "0"});
  };
  for (auto& [path, file] : files_) {
    if (!file.is_settled) settle(path, file, Moment::checkpoint);
    const struct stat now = look_at(path);
    const auto own = std::ranges::find(open, id_of(now), &OpenFile::id);
    const bool is_open = own != open.end();
    file.is_active = is_open || (now.st_mode != 0 && version_of(now) != version_of(file.synced));
    if (can_return_ && file.is_active) {
      // Closing another descriptor would end the program's locks.
      if (is_open) checked(::fdatasync(own->descriptor), "sync " + path.native());
      if (!is_open) sync_closed(path);
      if (id_of(now) != id_of(file.synced)) sync_path(path.parent_path());
    }
    if (file.is_active || now.st_mode == 0 || file.mark.stay + 1 != file.note.stays.size()) {
      follow(path, file);
      const auto length = static_cast<std::uint64_t>(now.st_size);
      const bool has_tail = file.can_cut && !(is_open && is_locked(own->descriptor));
      file.mark = {length, file.note.stays.size() - 1, has_tail ? tail_of(path, length) : 0};
    }
    file.synced = now;
    file.was_open = is_open;
    if (file.can_cut || is_open)
      save({path, path.lexically_relative(folder_), file.mark, file.is_active, file.can_cut});
  }
  std::ranges::for_each(saved_, save);
  return fields;
}

void Outputs::require_declared(detail::Language language) {
  const std::scoped_lock lock(mutex_);
  if (!can_return_) return;
  std::set<FileId> registered;
  for (const auto& [path, file] : files_) {
    if (file.is_active) require_owner(path, owner_);
    registered.insert(id_of(file.synced));
  }
  for (const OpenFile& open : list_open_files()) {
    const auto writes = [&](const OutputWriter& writer) { return writer.writes_to(open); };
    // One that was renamed is no longer where a restart would look.
    if (!open.is_output || (registered.contains(open.id) && std::ranges::any_of(writers_, writes)))
      continue;
    const Path path = path_of(open.descriptor);
    bool is_waived = waived_.contains(path.root_path());
    for (Path above = path; above.has_relative_path(); above = above.parent_path())
      is_waived |= waived_.contains(above);
    if (is_waived || is_foreign(open)) continue;
    const Path near = path.lexically_proximate(path_of_folder());
    throw Error(Code::mismatch,
                fmt::format("has {} open for writing, and has not registered it. {}", path.native(),
                            advise(language, *near.begin() == ".." ? path : near)));
  }
}

std::vector<std::string> Outputs::folders() {
  const std::scoped_lock lock(mutex_);
  std::map<dev_t, std::string> by_device;
  for (const auto& [path, file] : files_) {
    if (file.synced.st_mode != 0) by_device.emplace(file.synced.st_dev, path.parent_path());
  }
  std::set<std::string> all{folder_, path_of_folder()};
  for (const auto& [device, folder] : by_device) all.insert(folder);
  return {all.begin(), all.end()};
}

void Outputs::rewind(std::optional<std::uint64_t> step, const Fields& fields) {
  const std::scoped_lock lock(mutex_);
  // So that a file's time shows any write from now on, however quick the start was.
  if (!step && can_return_) std::this_thread::sleep_until(joined_ + 3 * kFileTick);
  has_begun_ = true;
  saved_.clear();
  if (!fields.empty()) {
    owner_.lineage = std::stoull(fields[0]);
  } else if (step && owner_.home != 0) {
    owner_.is_upgraded = 1;
    owner_.lineage = hash_of(owner_.home, *step);
  }
  for (std::size_t at = 1; at + 6 < fields.size(); at += 7) {
    const auto number = [&](std::size_t next) { return std::stoull(fields[at + next]); };
    saved_.push_back({fields[at], fields[at + 1], OutputMark{number(2), number(3), number(4)},
                      number(5) != 0, number(6) != 0});
  }
  const std::vector<Path> unopened = can_return_ ? recall() : std::vector<Path>();
  for (auto& [path, file] : files_) {
    if (!file.is_settled) {
      settle(path, file, Moment::restore);
    } else if (const auto saved = take_saved(path); step && file.can_cut) {
      go_back(path, file, saved);
    }
  }
  for (const Path& path : unopened) {
    File& file = files_[path];
    file.is_recalled = true;
    file.synced = look_at(path);
  }
  for (Saved& each : saved_) {
    const Path path = (folder_ / each.relative).lexically_normal();
    each.is_active = false;
    if (length_of(path) >= each.mark.length) each.restored = identity_of(path);
  }
}

std::vector<Path> Outputs::recall() {
  std::vector<Path> unopened;
  const std::vector<OpenFile> open = list_open_files();
  for (const Saved& saved : saved_) {
    const Path path = (folder_ / saved.relative).lexically_normal();
    if (files_.contains(path) && files_[path].is_settled) continue;
    const OutputNote note = read_note(path);
    const OutputOwner last = note.last.owner;
    if (note.stays.empty() ? std::filesystem::exists(path)
                           : last.lineage == owner_.lineage && last.has_lost_notes)
      owner_.has_lost_notes = 1;
    // A copy of the checkpoint may go on in other files, and must leave these alone.
    if (last.lineage != owner_.lineage || last.home != owner_.home || last.rank != owner_.rank ||
        last.job == owner_.job || waived_.contains(path))
      continue;
    // A run that has stopped in good order may be done with it, and its script may have moved it.
    const bool is_done = !saved.is_active || (note.last.has_left && last.run != owner_.run);
    if (is_done && note.stays.size() <= saved.mark.stay + 1) continue;
    // The stream of one that is open must learn of the cut, which so waits for its registering.
    if (files_.contains(path) || std::ranges::count(open, id_of(look_at(path)), &OpenFile::id) > 0)
      continue;
    require_heir(path, note.last, owner_, 0, 0);
    put_back(path, folder_, note.stays, saved.mark, owner_);
    if (!is_intact(path, note.stays, saved.mark)) continue;
    files_[path].can_cut = saved.can_cut;
    unopened.push_back(path);
  }
  return unopened;
}

void Outputs::go_back(const Path& path, File& file, const std::optional<OutputMark>& saved) {
  const FileId before = id_of(look_at(path));
  flush_if([&](const OutputWriter& writer) { return writer.file == before; });
  follow(path, file);
  const OutputMark mark = saved.value_or(file.first);
  std::vector<Stay>& stays = file.note.stays;
  const bool has_moved = put_back(path, folder_, stays, mark, owner_);
  if (!is_intact(path, stays, mark)) {
    // A file that is closed may have been put away.
    if (saved && std::ranges::count(writers_, before, &OutputWriter::file) > 0)
      refuse_damaged(path, mark.length);
    return;
  }
  if (!has_moved && length_of(path) == mark.length) return;
  checked(::truncate(path.c_str(), static_cast<off_t>(mark.length)), "cut back " + path.native());
  reposition(path, before, mark.length, true);
  stays.resize(mark.stay + 1);
  stays.back().file = identity_of(path);
  file.mark = mark;
  if (can_return_) write_note(path, file.note);
}

}  // namespace landfall
